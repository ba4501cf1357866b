//! Interpolates the stored shares, to check the threshold and to probe with the group secret.

use std::{collections::BTreeMap, fs, path::Path, process::Command};

use anyhow::{Context, Result};
use blst::min_sig::SecretKey;
use memchr::memmem;
use num_bigint::BigUint;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::damage::list_files;
use crate::{certificate::sign_certificate, record::Anchor};

/// The order of the groups of BLS12-381.
const ORDER: &[u8] = b"73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001";

/// The big-endian shares of one sharing, by member index.
pub type Shares = BTreeMap<usize, [u8; 32]>;

/// What the shares on one machine's disks showed.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct SecretFindings {
    /// The sharings of which a quorum of shares was seen.
    pub sharing_count: usize,
    /// Each wrong threshold, and each file that contains the group secret.
    pub secret_violations: Vec<String>,
    /// Each wrong verdict of `pelagic verify` on a certificate that the group secret signed.
    pub verifier_violations: Vec<String>,
}

/// Returns the value at zero of the polynomial through the first `count` of `shares`.
fn interpolate_secret(shares: &Shares, count: usize) -> Option<SecretKey> {
    let order = BigUint::parse_bytes(ORDER, 16).expect("ORDER is hex");
    let compute_term = |(index, share): (&usize, &[u8; 32])| {
        let (mut numerator, mut denominator) = (BigUint::from_bytes_be(share), BigUint::from(1u8));
        for other_index in shares.keys().take(count).filter(|other_index| *other_index != index) {
            numerator = numerator * (other_index + 1) % &order;
            denominator = denominator * (&order + other_index - index) % &order;
        }
        numerator * denominator.modinv(&order).expect("the indices are distinct")
    };
    let bytes = (shares.iter().take(count).map(compute_term).sum::<BigUint>() % &order).to_bytes_be();
    SecretKey::from_bytes(&[vec![0; 32 - bytes.len()], bytes].concat()).ok()
}

impl SecretFindings {
    /// Checks that `quorum` of `shares`, and all, yield the group secret, and that one fewer do not. Returns that secret.
    pub fn check_threshold(&mut self, shares: &Shares, quorum: usize, anchor: &Anchor) -> Option<SecretKey> {
        if shares.len() < quorum {
            return None;
        }
        self.sharing_count += 1;
        let mut group_secret = None;
        for count in [quorum - 1, quorum, shares.len()] {
            let secret = interpolate_secret(shares, count);
            let secret = secret.filter(|secret| secret.sk_to_pk().compress()[..] == anchor.group_public_key);
            if secret.is_some() != (count >= quorum) {
                let result = if secret.is_some() { "the group secret" } else { "another secret" };
                self.secret_violations.push(format!("{count} shares yield {result}; the quorum is {quorum}"));
            }
            group_secret = secret.or(group_secret);
        }
        group_secret
    }

    /// Searches every file under `directory` for `secret`, in both byte orders, as bytes and as hex.
    pub fn search_files(&mut self, directory: &Path, secret: &SecretKey) {
        let encodings = [secret.to_bytes().to_vec(), secret.to_bytes().into_iter().rev().collect()];
        let patterns = encodings.map(|bytes| [hex::encode(&bytes).into_bytes(), bytes]).concat();
        let contains_secret = |path: &Path| {
            let contents = fs::read(path).unwrap_or_default();
            patterns.iter().any(|pattern| memmem::find(&contents, pattern).is_some())
        };
        let paths = list_files(directory).into_par_iter().filter(|path| contains_secret(path));
        self.secret_violations
            .par_extend(paths.map(|path| format!("{} contains the group secret", path.display())));
    }

    /// Checks that `program` accepts a certificate at the handoff height of each of `epoch_count` epochs, and none
    /// at the next height. `anchor_path` holds `anchor`.
    pub fn probe_verifier(
        &mut self,
        program: &Path,
        (anchor_path, anchor): (&Path, &Anchor),
        secret: &SecretKey,
        epoch_count: u64,
    ) -> Result<()> {
        for epoch in 0..epoch_count {
            let handoff_height = anchor.first_height + (epoch + 1) * anchor.epoch_length - 1;
            for (height, expected_code) in [(handoff_height, 0), (handoff_height + 1, 1)] {
                let numbers = [epoch, height, height].map(u64::to_be_bytes);
                let body = [&[1], numbers.as_flattened(), &[0; 4], &[1; 128], &[0, 4, 0b1111]].concat();
                let certificate = hex::encode(sign_certificate(&anchor.chain_id, body, secret));
                let output = Command::new(program)
                    .args(["verify", &certificate, "--anchor"])
                    .arg(anchor_path)
                    .output();
                let status = output.with_context(|| format!("cannot start {}", program.display()))?.status;
                if status.code() != Some(expected_code) {
                    self.verifier_violations.push(format!(
                        "pelagic verify ended with {status} for height {height} in epoch {epoch}; expected {expected_code}"
                    ));
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_scalar(value: usize) -> [u8; 32] {
        [[0; 8], [0; 8], [0; 8], value.to_be_bytes()].as_flattened().try_into().unwrap()
    }

    fn create_anchor() -> (SecretKey, Anchor) {
        let secret = SecretKey::from_bytes(&encode_scalar(0x1234)).unwrap();
        let group_public_key = secret.sk_to_pk().compress().to_vec();
        (secret, Anchor { chain_id: "test".into(), group_public_key, first_height: 1, epoch_length: 4 })
    }

    #[test]
    fn only_a_polynomial_of_the_right_degree_and_secret_passes() {
        for ([constant, linear, square, cube], expected) in [
            ([0x1234, 5, 7, 0], &[][..]),
            ([0x1234, 5, 0, 0], &["2 shares yield the group secret; the quorum is 3"]),
            ([0x1234, 5, 7, 1], &["3 shares yield another secret; the quorum is 3"]),
        ] {
            let evaluate =
                |x: usize| encode_scalar(constant + linear * x + square * x * x + cube * x * x * x);
            let shares = [0, 1, 3, 6].map(|index| (index, evaluate(index + 1))).into();
            let mut findings = SecretFindings::default();
            assert!(findings.check_threshold(&shares, 3, &create_anchor().1).is_some());
            assert_eq!(findings.secret_violations, expected);
        }
    }

    #[test]
    fn finds_the_secret_in_a_log_and_a_verifier_that_accepts_everything() {
        let (directory, (secret, anchor)) = (tempfile::tempdir().unwrap(), create_anchor());
        fs::write(directory.path().join("node.log"), format!("key=3412{}", "00".repeat(30))).unwrap();
        fs::write(directory.path().join("other.log"), "key=3412").unwrap();
        let mut findings = SecretFindings::default();
        findings.search_files(directory.path(), &secret);
        findings.probe_verifier(Path::new("true"), (directory.path(), &anchor), &secret, 1).unwrap();
        assert!(
            matches!(&findings.secret_violations[..], [text] if text.contains("node.log")),
            "{findings:?}"
        );
        assert!(
            matches!(&findings.verifier_violations[..], [text] if text.contains("height 5")),
            "{findings:?}"
        );
    }
}
