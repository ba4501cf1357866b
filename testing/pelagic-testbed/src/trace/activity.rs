//! Counts what a traced validator sends in each second, by kind, and what its state machine spends time on.

use std::{
    collections::BTreeMap,
    fmt::{self, Debug, Write},
};

use pelagic_protocol::{
    Input, NetworkConditions,
    types::{
        identifiers::Position,
        message::{AgreementMessage, Message, Outcome, Subject},
    },
};
use serde::{Deserialize, Serialize};

/// The totals of one kind of message, input or condition.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct Totals {
    /// The validators that sent such a message, or were in that condition at the end of the second.
    pub validator_count: u64,
    /// The sent messages, once per recipient.
    pub sent_count: u64,
    /// Their bytes before compression.
    pub sent_bytes: u64,
    /// The received messages, or other inputs.
    pub input_count: u64,
    /// The state machine's processor time on those inputs and their effects.
    pub processor_us: u64,
}

/// One second of one validator, or the sum of several.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct Activity {
    /// The Unix time.
    pub second: u64,
    /// The totals by kind.
    pub kinds: BTreeMap<String, Totals>,
}

impl Activity {
    /// Returns one sum per second of `activities`, in order.
    pub fn sum_seconds(activities: impl IntoIterator<Item = Self>) -> Vec<Self> {
        let mut sums = BTreeMap::new();
        for Self { second, kinds } in activities {
            let sum = sums.entry(second).or_insert(Self { second, ..Self::default() });
            for (kind, totals) in kinds {
                let sum = sum.get_totals(&kind);
                sum.validator_count += totals.validator_count;
                sum.sent_count += totals.sent_count;
                sum.sent_bytes += totals.sent_bytes;
                sum.input_count += totals.input_count;
                sum.processor_us += totals.processor_us;
            }
        }
        sums.into_values().collect()
    }

    pub(super) fn get_totals(&mut self, kind: &str) -> &mut Totals {
        self.kinds.entry(kind.to_owned()).or_default()
    }

    /// Returns the message's kind.
    pub(super) fn record_send(&mut self, payload: &[u8], recipient_count: usize) -> String {
        let kind = name_message(payload);
        let totals = self.get_totals(&kind);
        totals.validator_count = 1;
        totals.sent_count += recipient_count as u64;
        totals.sent_bytes += (payload.len() * recipient_count) as u64;
        kind
    }

    pub(super) fn record_conditions(&mut self, conditions: NetworkConditions) {
        for (kind, holds) in [
            ("running", true),
            ("congested", conditions.is_congested),
            ("stalled", conditions.is_stalled),
            ("braked", conditions.stream_rate.is_some()),
        ] {
            self.get_totals(kind).validator_count = holds.into();
        }
    }
}

/// Returns a row per second and kind of `activities`. Round 0 is due in second 0, at `chain_start_ms`.
pub fn format_csv(activities: impl IntoIterator<Item = Activity>, chain_start_ms: u64) -> String {
    let mut text = "second,kind,validators,sent,sent_bytes,inputs,processor_us\n".to_owned();
    for activity in Activity::sum_seconds(activities) {
        let second = activity.second.cast_signed() - (chain_start_ms / 1000).cast_signed();
        for (kind, totals) in activity.kinds {
            let Totals { validator_count, sent_count, sent_bytes, input_count, processor_us } = totals;
            text += &format!(
                "{second},{kind},{validator_count},{sent_count},{sent_bytes},{input_count},{processor_us}\n"
            );
        }
    }
    text
}

/// Returns the kind of `input`. That of a message is [`name_message`].
pub(super) fn name_input(input: &Input) -> String {
    match input {
        Input::Message { payload, .. } => name_message(payload),
        Input::PeerConnected { lane, .. } => format!("PeerConnected/{lane:?}"),
        Input::Persisted(_) => "Persisted".to_owned(),
        Input::JobCompleted(_) => "JobCompleted".to_owned(),
        Input::RoundTrips(_) => "RoundTrips".to_owned(),
        _ => "Other".to_owned(),
    }
}

/// Returns the kind of an encoded message, such as `Vote/retry`, `log/Quorum` or `Request/Object`.
fn name_message(payload: &[u8]) -> String {
    let Ok(message) = Message::decode(payload) else { return "Invalid".to_owned() };
    let message = match message {
        Message::Agreement(message) => message,
        Message::Ceremony(message) => return format!("Ceremony/{}", name_variant(&message)),
        Message::Request(request) => return format!("Request/{}", name_variant(&request)),
        Message::Response { request, .. } => return format!("Response/{}", name_variant(&request)),
        message => return name_variant(&message),
    };
    let name = match &*message {
        AgreementMessage::Signature { subject, is_retry, .. } => {
            let name = match subject {
                Subject::Statement(statement) => name_variant(statement),
                Subject::Certificate { .. } => "Partial".to_owned(),
                Subject::Receipt { .. } => "Acknowledgement".to_owned(),
            };
            if *is_retry { name + "/retry" } else { name }
        }
        AgreementMessage::Outcome { outcome: Outcome::Certificate(certificate), .. }
            if certificate.0.receipt.is_some() =>
        {
            "Receipt".to_owned()
        }
        AgreementMessage::Outcome { outcome, .. } => name_variant(outcome),
        message => name_variant(message),
    };
    if matches!(message.get_position(), Position::Height(_)) { name } else { format!("log/{name}") }
}

/// Returns the name of an enum's variant, without formatting its fields.
fn name_variant(value: &impl Debug) -> String {
    struct FirstWrite(String);
    impl Write for FirstWrite {
        fn write_str(&mut self, text: &str) -> fmt::Result {
            self.0.push_str(text);
            Err(fmt::Error)
        }
    }
    let mut name = FirstWrite(String::new());
    write!(name, "{value:?}").expect_err("the first write ends the formatting");
    name.0
}

#[cfg(test)]
mod tests {
    use pelagic_protocol::Bytes;

    use super::*;

    #[test]
    fn table_sums_validators_per_second_and_kind() {
        let poll = Message::Poll { nonce: Bytes([0; 16]) }.encode();
        let create_activity = |second, recipient_counts: &[usize]| {
            let mut activity = Activity { second, ..Activity::default() };
            recipient_counts.iter().for_each(|count| drop(activity.record_send(&poll, *count)));
            activity
        };
        let activities = [create_activity(11, &[1, 2]), create_activity(9, &[1]), create_activity(11, &[4])];
        let table = format_csv(activities, 10_500);
        assert_eq!(Vec::from_iter(table.lines().skip(1)), ["-1,Poll,1,1,17,0,0", "1,Poll,2,7,119,0,0"]);
    }
}
