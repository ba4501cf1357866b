//! Searches data directories for secrets that must not be there.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

use blst::min_sig::SecretKey;
use memchr::memmem;
use pelagic_protocol::{SecretName, types::identifiers::CeremonyId};

use super::damage::list_files;

type Secret = [u8; 32];

/// The secrets of every kind that one validator was seen to hold.
#[derive(Default)]
pub struct SeenSecrets {
    secrets: BTreeSet<(SecretName, Secret)>,
    /// The value that each had when it was first seen, and so before a fault corrupted it.
    first_values: BTreeMap<SecretName, Secret>,
    /// The roots of the sharings that were seen to sign.
    signing_roots: BTreeSet<[u8; 32]>,
}

impl SeenSecrets {
    /// Adds the secrets that `data_directory` holds while the sharing `signing_root` signs.
    pub fn record_secrets(&mut self, data_directory: &Path, signing_root: [u8; 32]) {
        let stored = read_secrets(data_directory);
        for (name, secret) in &stored {
            self.first_values.entry(*name).or_insert(*secret);
        }
        self.secrets.extend(stored);
        self.signing_roots.insert(signing_root);
    }

    /// Iterates over the shares of the sharings that were seen to sign, with their roots.
    pub fn iterate_signing_shares(&self) -> impl Iterator<Item = (SecretName, [u8; 32], Secret)> {
        self.first_values.iter().filter_map(|(name, secret)| match name {
            SecretName::Share { root, .. } if self.signing_roots.contains(&root.0) => {
                Some((*name, root.0, *secret))
            }
            _ => None,
        })
    }

    /// Returns those that must be erased now that `signing_root` signs: all, if the validator `is_retired`.
    pub fn list_superseded(
        &self,
        data_directory: &Path,
        signing_root: [u8; 32],
        is_retired: bool,
    ) -> Vec<(SecretName, Secret)> {
        let stored = read_secrets(data_directory);
        let signing_ceremony = stored.keys().find_map(|name| match name {
            SecretName::Share { ceremony, root } if root.0 == signing_root => Some(*ceremony),
            _ => None,
        });
        let has_ended =
            |name: &SecretName| signing_ceremony.is_some() && get_ceremony(name) <= signing_ceremony;
        // The signing ceremony names one decryption key, which in version 0.3 may be that of an earlier one.
        let named_key = (stored.iter())
            .filter(|(name, _)| {
                !matches!(name, SecretName::Share { .. } | SecretName::DealerSeed(_) | SecretName::LaunchKey)
            })
            .filter(|(name, _)| has_ended(name))
            .max_by_key(|(name, _)| get_ceremony(name));
        let is_superseded = |(name, secret): &(SecretName, Secret)| match name {
            _ if is_retired => true,
            SecretName::Share { root, .. } => root.0 != signing_root && self.signing_roots.contains(&root.0),
            _ => has_ended(name) && named_key.is_none_or(|(_, key)| key != secret),
        };
        self.secrets.iter().copied().filter(is_superseded).collect()
    }

    /// Returns whether a secret that `signing_root` supersedes still has its file, which an erasure first renames.
    pub fn has_pending_erasure(&self, data_directory: &Path, signing_root: [u8; 32]) -> bool {
        let superseded = self.list_superseded(data_directory, signing_root, false);
        (list_files(&data_directory.join("secrets")).iter())
            .filter_map(|path| SecretName::parse_name(path.file_stem()?.to_str()?))
            .any(|stored| superseded.iter().any(|(name, _)| *name == stored))
    }
}

/// Describes each file that contains one of the `superseded` secrets, as bytes or hex, or whose secret is the
/// secret key of `group_public_key`. It searches `data_directory`, and the key files beside it.
pub fn find_forbidden_secrets(
    data_directory: &Path,
    superseded: &[(SecretName, Secret)],
    group_public_key: &[u8],
) -> Vec<String> {
    let mut findings = Vec::new();
    for path in list_files(data_directory)
        .into_iter()
        .chain(["first-start.json", "initial-key.json"].map(|name| data_directory.with_file_name(name)))
    {
        let contents = fs::read(&path).unwrap_or_default();
        for (name, secret) in superseded {
            let patterns = [secret.to_vec(), hex::encode(secret).into()];
            if patterns.iter().any(|pattern| memmem::find(&contents, pattern).is_some()) {
                findings.push(format!("{} contains the superseded secret {name}", path.display()));
            }
        }
        let key = contents.first_chunk::<32>().and_then(|secret| SecretKey::from_bytes(secret).ok());
        if key.is_some_and(|key| key.sk_to_pk().compress() == group_public_key) {
            findings.push(format!("{} is the group secret", path.display()));
        }
    }
    findings
}

/// Skips a file that is being written or erased, and the floor and the repair records, which are not confidential.
fn read_secrets(data_directory: &Path) -> BTreeMap<SecretName, Secret> {
    let read_secret = |path: &Path| {
        let name = SecretName::parse_name(path.file_name()?.to_str()?)
            .filter(|name| !matches!(name, SecretName::Floor(_) | SecretName::RepairRecord { .. }))?;
        Some((name, *fs::read(path).ok()?.first_chunk().filter(|secret| **secret != [0; 32])?))
    };
    list_files(&data_directory.join("secrets")).iter().filter_map(|path| read_secret(path)).collect()
}

/// Returns `None`, which precedes every ceremony, for a key of `keygen`.
fn get_ceremony(name: &SecretName) -> Option<CeremonyId> {
    match *name {
        SecretName::InitialKey { .. } | SecretName::LaunchKey => None,
        SecretName::Share { ceremony, .. }
        | SecretName::FreshKey(ceremony)
        | SecretName::InheritedKey(ceremony)
        | SecretName::Floor(ceremony)
        | SecretName::RepairRecord { ceremony, .. }
        | SecretName::DealerSeed(ceremony) => Some(ceremony),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_every_kind_of_superseded_secret_and_spares_the_live_ones() {
        let directory = tempfile::tempdir().unwrap();
        let (data_directory, mut seen) = (directory.path().join("data"), SeenSecrets::default());
        fs::create_dir_all(data_directory.join("secrets")).unwrap();
        let [old_share, share] = [0, 2].map(|log| format!("share-{log}-0-{}", hex::encode([log; 32])));
        let names = [
            &old_share,
            "fresh-0-0",
            "initial-0000000000000000",
            "seed-0-0",
            "inherited-1-0",
            &share,
            "fresh-3-0",
        ];
        for (byte, name) in (1..).zip(names) {
            fs::write(data_directory.join("secrets").join(name), [byte; 36]).unwrap();
        }
        fs::write(directory.path().join("initial-key.json"), hex::encode([3; 32])).unwrap();
        seen.record_secrets(&data_directory, [0; 32]);

        let superseded = seen.list_superseded(&data_directory, [2; 32], false);
        assert_eq!(Vec::from_iter(superseded.iter().map(|(_, secret)| secret[0])), [1, 2, 3, 4]);
        assert_eq!(find_forbidden_secrets(&data_directory, &superseded, &[]).len(), 5);
        assert_eq!(seen.list_superseded(&data_directory, [2; 32], true).len(), names.len());
    }
}
