//! Who else may access a file that holds a secret.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use rustix::process::{getegid, getgroups};

use crate::files::{FileError, IoContext, allow_missing};

/// Kubernetes sets this in every container.
const KUBERNETES_VARIABLE: &str = "KUBERNETES_SERVICE_HOST";

/// Refuses a regular file that gives its group or others more access than `max_mode` does.
///
/// In a Kubernetes pod, `fsGroup` gives a group of this process access to every file of a volume, and no user outside the
/// pod reaches that volume through it. That access is removed, or else tolerated, since a read-only Secret needs it.
pub(super) fn restrict_access(path: &Path, max_mode: u32) -> Result<(), FileError> {
    let Some(metadata) = allow_missing(fs::metadata(path).add_context("read", path))? else { return Ok(()) };
    let (mode, group) = (metadata.mode() & 0o777, metadata.gid());
    let excess_bits = mode & 0o077 & !max_mode;
    // systemd passes a credential to the service's user by an ACL, whose mask shows as the group's bits.
    let is_credential = (metadata.uid(), group, mode) == (0, 0, 0o440);
    if !metadata.is_file() || excess_bits == 0 || is_credential {
        return Ok(());
    }
    let own_groups = getgroups().map_err(Into::into).add_context("check the group of", path)?;
    let is_pod_group = std::env::var_os(KUBERNETES_VARIABLE).is_some()
        && own_groups.iter().chain([&getegid()]).any(|own| own.as_raw() == group);
    if excess_bits & 0o007 != 0 || !is_pod_group {
        let reason = format!(
            "its mode {mode:04o} gives other users access to a secret; run `chmod {max_mode:o}` on it (for a \
             Kubernetes Secret, set `defaultMode: 0400`), and treat the secret as leaked if they may have read it"
        );
        return Err(FileError::invalid(path, reason));
    }
    let is_removed = fs::set_permissions(path, Permissions::from_mode(mode & !excess_bits)).is_ok();
    tracing::warn!(
        path = %path.display(),
        group,
        is_removed,
        "the pod's group had access to a secret; treat it as leaked if another container mounts it"
    );
    Ok(())
}
