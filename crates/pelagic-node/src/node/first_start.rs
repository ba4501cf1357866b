//! Takes over the secrets of a first start, and decides whether a node may start without an anchor (M4, M5).

use pelagic_membership::is_listed_launch_key;
use pelagic_protocol::{Genesis, LaunchKey, SecretName, SecretStore, StatusReport};
use pelagic_storage::first_start::FirstStart;

use super::local_state::LocalState;
use crate::{NodeConfig, NodeError};

/// Moves the secrets of `first-start.json` into the data directory. Returns whether this is a joiner's first process:
/// an earlier one would have erased the file, unless that is read-only.
pub(super) fn import_first_start(
    config: &NodeConfig,
    local: &LocalState,
    has_anchor: bool,
) -> Result<bool, NodeError> {
    let Some(first_start) = FirstStart::read_from(&config.identity_file)? else { return Ok(false) };
    if first_start.is_foreign(local.owner.transport_key) {
        let path = FirstStart::locate_file(&config.identity_file);
        tracing::warn!(path = %path.display(), "ignoring a file of other keys than identity_file; erase it if they are unused");
        return Ok(false);
    }
    let launch_key = first_start.launch_key.as_ref().filter(|key| {
        is_listed_launch_key(
            &local.genesis,
            &local.keys.derive_public_keys(),
            &LaunchKey::from_secret(key).get_public_key(),
        )
    });
    // This start fails, and the next one may have the genesis file that lists the launch key.
    if launch_key.is_none() && !has_anchor {
        return Ok(false);
    }
    let mut is_first_start = false;
    local.directory.import_file(&FirstStart::locate_file(&config.identity_file), |is_erasable| {
        // A founder needs no exemption from S17, since nobody abstains while the genesis log is open.
        is_first_start = is_erasable && first_start.has_new_keys && launch_key.is_none();
        // The list of erased secrets keeps a read-only file from giving its floor to a later data directory.
        let has_floor = first_start.has_new_keys || launch_key.is_some();
        let floor = has_floor.then_some((SecretName::Floor(Default::default()), &first_start.floor));
        let mut secrets = floor.into_iter().chain(launch_key.map(|key| (SecretName::LaunchKey, key)));
        secrets
            .try_for_each(|(name, secret)| {
                local.directory.write_secret(&name.to_string(), &*secret.to_bytes())
            })
            .map_err(NodeError::Storage)
    })?;
    Ok(is_first_start)
}

/// Checks that a node which has no anchor, and has this `status` at its start, may take the group key from its peers.
pub(super) fn check_start_without_anchor(
    config: &NodeConfig,
    genesis: &Genesis,
    status: &StatusReport,
) -> Result<(), NodeError> {
    let path = config.anchor_file.clone();
    if status.diagnostics.is_excluded_from_genesis {
        return Err(NodeError::AnchorRequired { path });
    }
    // The never-erased keys of former founders could sign a false seal.
    if status.sealed_epoch.is_none() && !genesis.has_launch_keys() && !config.finishes_genesis {
        return Err(NodeError::LegacyGenesis { path, version: genesis.version });
    }
    Ok(())
}
