//! Searches data directories for secrets that must not be there.

use std::{fs, path::Path};

use blst::min_sig::SecretKey;
use memchr::memmem;

use super::damage::list_files;

/// Returns the share of the sharing `transcript_root` under `data_directory`, if there is one.
pub fn read_share(data_directory: &Path, transcript_root: &[u8; 32]) -> Option<Vec<u8>> {
    let root = hex::encode(transcript_root);
    let is_share = |path: &Path| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        name.starts_with("share-") && name.ends_with(&root)
    };
    let contents = fs::read(list_files(data_directory).into_iter().find(|path| is_share(path))?).ok()?;
    Some(extract_secret(&contents)?.to_vec()).filter(|share| share.iter().any(|byte| *byte != 0))
}

/// Describes each file under `data_directory` that contains one of `old_shares`, or whose secret is the
/// secret key of `group_public_key`.
pub fn find_forbidden_secrets(
    data_directory: &Path,
    old_shares: &[&[u8]],
    group_public_key: &[u8],
) -> Vec<String> {
    let mut findings = Vec::new();
    for path in list_files(data_directory) {
        let contents = fs::read(&path).unwrap_or_default();
        if old_shares.iter().any(|share| memmem::find(&contents, share).is_some()) {
            findings.push(format!("{} contains a superseded share", path.display()));
        }
        let key = extract_secret(&contents).and_then(|secret| SecretKey::from_bytes(secret).ok());
        if key.is_some_and(|key| key.sk_to_pk().compress() == group_public_key) {
            findings.push(format!("{} is the group secret", path.display()));
        }
    }
    findings
}

fn extract_secret(contents: &[u8]) -> Option<&[u8]> {
    contents.get(..32)
}
