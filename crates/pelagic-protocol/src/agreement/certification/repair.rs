//! Sends signatures and outcomes again when a peer asks for them (C12).

use pelagic_types::identifiers::{Height, PeerId, Position};
use pelagic_types::message::{MAX_REQUESTED_OUTCOME_COUNT, Outcome, Wait};
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::report::Step;

use super::Certifier;
use crate::agreement::collector::Repetition;
use crate::context::Context;
use crate::replica::Replica;
use crate::timer::Timer;

/// A collector asks for fewer higher signatures by itself.
const MIN_RUN_LENGTH: u64 = 4;

impl Certifier {
    /// Takes in that the collector `sender` lacks signatures. A request also repeats the highest signature of its step,
    /// from which the collector learns of every lower one that was lost.
    pub fn handle_wait(&mut self, context: &mut Context, sender: PeerId, wait: Wait) {
        if !wait.is_request {
            return self.collector.record_wait(context, sender, wait);
        }
        let Wait { height, step, .. } = wait;
        let mut higher = self.positions.range(Position::Height(height)..).rev();
        let highest = higher.find_map(|(position, state)| match position {
            Position::Height(other) if *other >= height + MIN_RUN_LENGTH && state.has_signed(step) => {
                Some(*other)
            }
            _ => None,
        });
        for position in [height].into_iter().chain(highest).map(Position::Height) {
            if let Some(state) = self.positions.get_mut(&position)
                && state.may_repeat_signature(context, sender, step)
                && self.collector.admit_repetition(context, sender, position, Repetition::Signature(step))
            {
                state.forget_recipient(sender);
                context.trigger_timer(Timer::Agreement);
            }
        }
    }

    /// Takes in that the collector `sender` has the outcome of each step up to about `heights`.
    pub fn handle_offer(&mut self, context: &mut Context, sender: PeerId, heights: [Height; Step::COUNT]) {
        self.collector.handle_offer(context, sender, heights);
    }

    /// Sends `sender` the newest outcomes of `heights`. For final ones it sends only the highest final certificate, from
    /// which `sender` catches up.
    pub fn handle_outcome_request(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        sender: PeerId,
        heights: Vec<Height>,
    ) -> Result<(), Misbehavior> {
        Misbehavior::check_count("heights", heights.len(), MAX_REQUESTED_OUTCOME_COUNT)?;
        let ledger = replica.get_ledger();
        if heights.iter().any(|height| *height <= ledger.get_final_height())
            && let Some(certificate) = ledger.get_highest_final()
        {
            context.send_message([sender], Outcome::from(&**certificate));
        }
        for position in heights.into_iter().map(Position::Height) {
            if let Some(step) = self.collector.find_newest_outcome_step(position)
                && self.collector.admit_repetition(context, sender, position, Repetition::Outcome(step))
            {
                self.send_newest_outcomes(context, replica, position, sender, None);
            }
        }
        Ok(())
    }
}
