//! The successor's side of a scheduled upgrade: it converts no data until a final certificate justifies the switch.
//!
//! Without that certificate the node cannot make its peers follow, and neither wire version may have a quorum. So it must
//! remain able to run the preceding release.

use pelagic_protocol::UpgradeSchedule;
use pelagic_storage::{DataDirectory, UpgradeRecord};

use super::membership::read_highest_certificate;
use crate::{NodeConfig, NodeError};

/// After a scheduled switch, requires and records a final certificate at or above its height. A preceding release has
/// written `directory` last. `has_pending_upgrade` is whether the `upgrade_height` of `config` concerns a later release.
pub(crate) fn confirm_switch(
    config: &NodeConfig,
    has_pending_upgrade: bool,
    directory: &DataDirectory,
) -> Result<(), NodeError> {
    let path = &config.data_directory;
    let record = UpgradeRecord::read_from(path)?;
    if record.as_ref().is_some_and(|record| {
        record.get_next_wire_version() >= config.wire_version && record.decode_certificate().is_some()
    }) {
        // The preceding release has stored the certificate, which is below a mistyped `upgrade_height`, if any.
        return Ok(());
    }
    // An earlier upgrade's record needs no confirmation. Release 0.2 wrote one without a certificate.
    let recorded_height =
        record.filter(|record| record.decode_certificate().is_none()).map(|record| record.final_height);
    let configured_height = config.upgrade_height.filter(|_| !has_pending_upgrade);
    let (Some(height), Some(history)) = (recorded_height.max(configured_height), directory.get_history())
    else {
        return Ok(());
    };
    let schedule = UpgradeSchedule { height, scheduled_at: None };
    let certificate = read_highest_certificate(directory)
        .and_then(|encoded| schedule.verify_certificate(&encoded, history.get_anchor()));
    let Some(certificate) = certificate else {
        // The preceding release now runs after a restart, and `configured_height` still restrains this one.
        if recorded_height.is_some() {
            UpgradeRecord::delete_from(path)?;
        }
        return Err(NodeError::UpgradeUnconfirmed { height });
    };
    UpgradeRecord::new(config.wire_version.saturating_sub(1), &certificate).write_to(path)?;
    tracing::info!(
        final_height = certificate.body.height,
        "stored the certificate that confirms the upgrade"
    );
    Ok(())
}
