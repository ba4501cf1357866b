//! Passes the settings in effect to the next binary, which would otherwise start from a file that no reload has accepted.

use std::path::Path;

use rustix::process::{Signal, getpid, kill_process};

use crate::NodeConfig;
use crate::files::FileError;

/// The environment variable that holds an [`AcceptedConfig`].
const VARIABLE: &str = "PELAGIC_ACCEPTED_CONFIG";

/// A node's settings as TOML. `Debug` omits them, because a relay's URL may have a password.
pub struct AcceptedConfig(Option<String>);

impl std::fmt::Debug for AcceptedConfig {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("AcceptedConfig").finish_non_exhaustive()
    }
}

impl AcceptedConfig {
    pub(crate) fn new(config: &NodeConfig) -> Self {
        // TOML cannot hold a path that is not UTF-8.
        Self(toml::to_string(config).ok())
    }

    /// Returns the environment variable for the next binary.
    pub fn get_variable(&self) -> Option<(&'static str, &str)> {
        Some((VARIABLE, self.0.as_ref()?))
    }

    /// Returns the settings of the binary that this process has replaced, whatever the file at `path` now holds. It loads
    /// that file if there are none, or if they fail `is_usable`, a check of the host that only the file had to pass. The caller must
    /// have called [`crate::block_node_signals`].
    pub fn load_config(
        path: &Path,
        is_usable: impl Fn(&NodeConfig) -> bool,
    ) -> Result<NodeConfig, FileError> {
        let loaded = NodeConfig::load(path);
        let accepted = std::env::var(VARIABLE).ok().and_then(|text| toml::from_str(&text).ok());
        let accepted = accepted.map(|accepted| NodeConfig { source_file: Some(path.to_owned()), ..accepted });
        match accepted.filter(|accepted| loaded.as_ref().ok() != Some(accepted) && is_usable(accepted)) {
            Some(accepted) => {
                // The reload reports why the file is refused, or that its changes apply at the next start.
                kill_process(getpid(), Signal::HUP).expect("a process may signal itself");
                Ok(accepted)
            }
            None => loaded,
        }
    }
}
