//! P1 (one chain), P2 (one group key) and P3 (one epoch and committee per height).

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;

use super::{Verdict, history::History};
use crate::{
    blocks::derive_scheduled_block,
    record::Event,
    schedule::{CHAIN_ID, FIRST_HEIGHT},
};

/// P1: one block per height among all responses and disks; those blocks are linked, and were submitted.
pub fn check_single_chain(history: &History) -> Verdict {
    let mut violations = Vec::new();
    let mut blocks = BTreeMap::<u64, BTreeSet<[u8; 32]>>::new();
    for certificate in &history.certificates {
        blocks.entry(certificate.height).or_default().insert(certificate.block_hash);
    }
    let served_height_count = blocks.len();
    for (_, census) in history.censuses.values().flatten() {
        for stored in &census.certificates {
            blocks.entry(stored.height).or_default().insert(stored.block_hash);
        }
    }
    for (height, hashes) in blocks.iter().filter(|(_, hashes)| hashes.len() > 1) {
        let hashes: Vec<String> = hashes.iter().map(hex::encode).collect();
        violations.push(format!("height {height} is certified for blocks {}", hashes.join(" and ")));
    }
    for certificate in &history.certificates {
        let height = certificate.height;
        let parents = height.checked_sub(1).and_then(|parent_height| blocks.get(&parent_height));
        if parents.is_some_and(|parents| !parents.contains(&certificate.parent_hash)) {
            violations
                .push(format!("the parent_hash of height {height} is not the block certified below it"));
        }
        let was_submitted = (0..history.scenario.feed.fork_side_count).any(|side| {
            derive_scheduled_block(
                history.scenario.seed,
                &history.schedule,
                height,
                certificate.parent_hash,
                side,
            )
            .is_some_and(|block| {
                block.block_hash == certificate.block_hash && block.round == certificate.round
            })
        });
        if !was_submitted {
            violations.push(format!("height {height} certifies a block that the chain never submitted"));
        }
    }
    if served_height_count == 0 {
        violations.push("no client received a certificate".to_owned());
    }
    let variant_count = history.certificates.len() - served_height_count;
    let later_view_count = history.certificates.iter().filter(|certificate| certificate.view > 0).count();
    let evidence =
        format!("{} heights, {variant_count} variants, {later_view_count} past view 0", blocks.len());
    Verdict { name: "P1", evidence, violations }
}

/// P2: every server has the same trust anchor, and `blst` verifies every certificate and receipt under it.
/// No disk holds the group secret or a superseded secret. Unless `ignore_latency`, erasures are prompt.
pub fn check_group_key(history: &History, ignore_latency: bool) -> Verdict {
    let anchor = history.get_anchor();
    let mut violations: Vec<String> = (history.certificates.par_iter())
        .filter(|certificate| !certificate.verify_signatures(anchor))
        .map(|certificate| format!("height {} does not verify under the group key", certificate.height))
        .collect();
    for (server, _) in history.anchors.iter().filter(|(_, other)| other != anchor) {
        violations.push(format!("{server} has a different trust anchor than {}", history.anchors[0].0));
    }
    for observation in history.observations.iter().filter(|observation| observation.malformed) {
        violations
            .push(format!("{} served bytes that are not a final certificate", observation.response.server));
    }
    let expected = (CHAIN_ID, FIRST_HEIGHT, history.scenario.committee.epoch_length);
    if (anchor.chain_id.as_str(), anchor.first_height, anchor.epoch_length) != expected {
        violations
            .push(format!("the trust anchor's chain_id, first_height and epoch_length are not {expected:?}"));
    }
    let (mut erased_count, mut interpolated_count) = (0, 0);
    for event in &history.other_events {
        match event {
            Event::SecretsSearched { old_share_count, findings } => {
                erased_count += old_share_count;
                violations.extend_from_slice(findings);
            }
            Event::GroupSecret(findings) => {
                interpolated_count += findings.sharing_count;
                violations.extend_from_slice(&findings.secret_violations);
                violations.extend(
                    (findings.sharing_count == 0).then(|| "no sharing was found on the disks".to_owned()),
                );
            }
            Event::ShareKept { validator, elapsed_ms } if !ignore_latency => {
                violations.push(format!("validator {validator} kept a superseded share for {elapsed_ms} ms"));
            }
            _ => {}
        }
    }
    let sharings: BTreeSet<_> =
        history.certificates.iter().map(|certificate| certificate.transcript_root).collect();
    let evidence = format!(
        "{} certificates of {} sharings, {} anchors, {erased_count} old secrets searched for, {interpolated_count} sharings interpolated",
        history.certificates.len(),
        sharings.len(),
        history.anchors.len()
    );
    Verdict { name: "P2", evidence, violations }
}

/// P3: each certificate names its height's epoch, and each epoch has one committee, which is either its
/// predecessor's or the next roster. `pelagic verify` accepts no height beyond its epoch.
pub fn check_epochs(history: &History) -> Verdict {
    let anchor = history.get_anchor();
    let mut violations = Vec::new();
    let mut committees = BTreeMap::<u64, BTreeSet<Option<usize>>>::new();
    for certificate in &history.certificates {
        let offset = certificate.height.checked_sub(anchor.first_height);
        let Some(epoch) = offset.and_then(|offset| offset.checked_div(anchor.epoch_length)) else {
            violations.push(format!("height {} has no epoch", certificate.height));
            continue;
        };
        if certificate.epoch != epoch {
            violations.push(format!(
                "height {} of epoch {epoch} names epoch {}",
                certificate.height, certificate.epoch
            ));
        }
        committees.entry(epoch).or_default().insert(history.count_handoffs(certificate));
    }
    for event in &history.other_events {
        if let Event::GroupSecret(findings) = event {
            violations.extend_from_slice(&findings.verifier_violations);
        }
    }
    let (mut previous_epoch, mut previous_count) = (0, 0);
    for (&epoch, counts) in &committees {
        match Vec::from_iter(counts)[..] {
            [&Some(count)]
                if (previous_count..=previous_count + (epoch - previous_epoch) as usize).contains(&count) =>
            {
                (previous_epoch, previous_count) = (epoch, count);
            }
            [_] => violations
                .push(format!("epoch {epoch} is signed by neither the last committee nor the next roster")),
            _ => violations.push(format!("epoch {epoch} is signed by {} committees", counts.len())),
        }
    }
    Verdict {
        name: "P3",
        evidence: format!("{} epochs, {previous_count} handoffs", committees.len()),
        violations,
    }
}
