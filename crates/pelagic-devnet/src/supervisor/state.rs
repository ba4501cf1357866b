//! `state.json`: what a supervisor needs to resume.

use std::path::Path;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::chain::SimulatedChain;
use crate::deployment::Deployment;
use crate::files::{read_optional_json, write_json};

const STATE_VERSION: u32 = 1;
const STATE_FILE: &str = "state.json";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SavedState {
    version: u32,
    /// The number of handoffs that have replaced members.
    pub handoff_count: u32,
    /// The local validators to start.
    pub validators: Vec<u32>,
    /// Set when the simulated chain first starts.
    pub genesis_time_ms: Option<u64>,
    /// Rounds below this one may have been submitted. Validators remember them, so a resumed chain
    /// produces them again before it skips to the present; otherwise it would fork from itself.
    pub reserved_round: u64,
    pub chain: SimulatedChain,
}

impl SavedState {
    /// Returns whether a supervisor has run in `directory`.
    pub(super) fn exists(directory: &Path) -> bool {
        directory.join(STATE_FILE).exists()
    }

    pub(super) fn load(deployment: &Deployment) -> Result<Self> {
        let path = deployment.get_directory().join(STATE_FILE);
        let state = read_optional_json(&path)?.unwrap_or_else(|| Self {
            version: STATE_VERSION,
            handoff_count: 0,
            validators: deployment
                .get_plan()
                .get_committee(0)
                .filter(|&member| deployment.is_local(member))
                .collect(),
            genesis_time_ms: None,
            reserved_round: 0,
            chain: SimulatedChain::new(deployment.get_chain_seed(), deployment.get_plan().first_height),
        });
        ensure!(
            state.version == STATE_VERSION,
            "{}: version {} is not {STATE_VERSION}",
            path.display(),
            state.version
        );
        Ok(state)
    }

    pub(super) fn save(&self, directory: &Path) -> Result<()> {
        Ok(write_json(&directory.join(STATE_FILE), self)?)
    }
}
