//! K1: what a dishonest member's invitations and key confirmations cost does not grow with their rate.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use pelagic_protocol::Bytes;
use pelagic_protocol::types::identifiers::LogPosition;
use pelagic_protocol::types::message::{CeremonyMessage, KeyHolder, Message};

use crate::support::{
    create_simulation, get_first_position, list_secrets, mark_dishonest, send_dishonest_message,
};

const VICTIM: usize = 1;
const MESSAGE_COUNT: u32 = 40_000;
const FLOOD_DURATION: Duration = Duration::from_secs(8);
/// A member's quota of 256 requests per second, for the flood and a burst of 4 s.
const REQUEST_LIMIT: usize = 256 * (FLOOD_DURATION.as_secs() as usize + 4);
/// The victim's own invitations: one round to three peers per 300 ms of the flood, and three repetitions.
const INVITATION_LIMIT: usize = 3 * (FLOOD_DURATION.as_millis() as usize / 300 + 3);

/// Floods [`VICTIM`] while the chain runs, and returns how many ceremony messages it has sent. `create_message` gets a
/// new holder, the victim's own id and the message's index. If the victim `can_register`, the others store a key too.
fn count_replies(
    can_register: bool,
    create_message: impl Fn(KeyHolder, Bytes<16>, u32) -> CeremonyMessage,
) -> usize {
    let mut simulation = create_simulation(2000);
    mark_dishonest(&mut simulation);
    let (reply_count, victim_id) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(None)));
    let (recorded_count, recorded_id) = (reply_count.clone(), victim_id.clone());
    simulation.set_message_filter(move |envelope| match Message::decode(&envelope.payload) {
        Ok(Message::Ceremony(message)) if envelope.sender == VICTIM => {
            recorded_count.set(recorded_count.get() + 1);
            if let CeremonyMessage::Invitation { holder, .. } = message {
                recorded_id.set(Some(holder.id));
            }
            can_register
        }
        _ => true,
    });
    let create_holder = |index: u32| KeyHolder {
        position: get_first_position(0),
        id: Bytes(u128::from(index).to_le_bytes()),
    };
    let invitation = CeremonyMessage::Invitation { holder: create_holder(0), round: 0 };
    send_dishonest_message(&mut simulation, VICTIM, invitation);
    simulation.advance_time(Duration::from_secs(5));
    let (secrets, final_height) = (list_secrets(&simulation, VICTIM), simulation.get_final_height().unwrap());
    reply_count.set(0);

    simulation.parameters.max_backlog = 1;
    for index in 0..MESSAGE_COUNT {
        let message = create_message(create_holder(index), victim_id.get().unwrap(), index);
        send_dishonest_message(&mut simulation, VICTIM, message);
        simulation.advance_time(FLOOD_DURATION / MESSAGE_COUNT);
    }
    assert!(simulation.get_final_height() >= Some(final_height + 3), "P6: the flood has delayed finality");
    assert_eq!(list_secrets(&simulation, VICTIM), secrets);
    // A queue of replies would still drain.
    simulation.advance_time(FLOOD_DURATION);
    reply_count.get()
}

#[test]
fn flood_of_invitations_causes_a_limited_number_of_replies_and_no_further_key() {
    for (can_register, position_count) in [(false, 1), (false, 1000), (true, 1), (true, 1000)] {
        let reply_count = count_replies(can_register, |holder, _, index| {
            let position = LogPosition { index: (index % position_count) as _, ..holder.position };
            CeremonyMessage::Invitation { holder: KeyHolder { position, ..holder }, round: u32::MAX - index }
        });
        // An admitted invitation gets a confirmation and a registration.
        assert!(
            reply_count <= 2 * REQUEST_LIMIT + INVITATION_LIMIT,
            "reply_count is {reply_count} with can_register {can_register} and position_count {position_count}"
        );
    }
}

#[test]
fn flood_of_key_confirmations_causes_only_periodic_invitations() {
    for can_register in [false, true] {
        let reply_count =
            count_replies(can_register, |holder, inviter_id, index| CeremonyMessage::KeyConfirmation {
                holder,
                inviter_id,
                round: [0, 1, u32::MAX][index as usize % 3],
            });
        assert!(
            reply_count <= INVITATION_LIMIT,
            "reply_count is {reply_count} with can_register {can_register}"
        );
    }
}
