//! Logs each lasting problem once a minute, and its end.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use tokio::time::Instant;

/// Keeps the problems of an ordinary start or handoff out of the log.
const WARNING_DELAY: Duration = Duration::from_secs(3);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// A state that stops this member from signing, the chain from finalizing, or the next handoff, or that endangers
/// its share.
#[derive(Debug, Clone, Serialize)]
pub(crate) struct Problem {
    pub(crate) code: &'static str,
    pub(crate) message: String,
}

/// By code: when the next warning is due, and whether there has been one.
#[derive(Default)]
pub(crate) struct Warnings(BTreeMap<&'static str, (Instant, bool)>);

impl Warnings {
    pub(crate) fn log_problems(&mut self, problems: &[Problem]) {
        let ended = self.0.extract_if(.., |code, _| problems.iter().all(|problem| problem.code != *code));
        for (code, _) in ended.filter(|(_, (_, was_logged))| *was_logged) {
            tracing::info!(%code, "the problem has ended");
        }
        problems.iter().for_each(|problem| self.log_problem(problem));
    }

    /// Like [`Self::log_problems`], but ends no other problem.
    pub(crate) fn log_problem(&mut self, Problem { code, message }: &Problem) {
        let now = Instant::now();
        let state = self.0.entry(code).or_insert((now + WARNING_DELAY, false));
        if now >= state.0 {
            *state = (now + WARNING_INTERVAL, true);
            tracing::warn!(%code, "{message}");
        }
    }
}
