//! The Merkle root of a committee.

use alloc::vec::Vec;

use pelagic_crypto::sha256::Sha256;

/// Returns the `committee_root` of the members with these Borsh-encoded public identities: the RFC 6962
/// root whose leaf `i` is `i` as two big-endian bytes, followed by identity `i`. No members give zeros.
pub fn compute_committee_root(encoded_members: impl IntoIterator<Item = impl AsRef<[u8]>>) -> [u8; 32] {
    let mut level = hash_leaves(encoded_members);
    while level.len() > 1 {
        level = hash_level(&level);
    }
    level.first().copied().unwrap_or_default()
}

/// Returns the Merkle path of member `index`: for each level below the root, the sibling hash, if the node has a sibling.
pub fn compute_member_path(
    encoded_members: impl IntoIterator<Item = impl AsRef<[u8]>>,
    index: u16,
) -> Vec<Option<[u8; 32]>> {
    let (mut level, mut path) = (hash_leaves(encoded_members), Vec::new());
    while level.len() > 1 {
        path.push(level.get((usize::from(index) >> path.len()) ^ 1).copied());
        level = hash_level(&level);
    }
    path
}

/// Returns the `committee_root` under which `path` proves that `encoded_member` is member `index`.
pub fn compute_path_root(encoded_member: &[u8], mut index: u16, path: &[Option<[u8; 32]>]) -> [u8; 32] {
    let mut hash = hash_leaf(index, encoded_member);
    for sibling in path {
        if let Some(sibling) = sibling {
            hash = if index & 1 == 0 { hash_pair(&hash, sibling) } else { hash_pair(sibling, &hash) };
        }
        index >>= 1;
    }
    hash
}

fn hash_leaf(index: u16, encoded_member: &[u8]) -> [u8; 32] {
    Sha256::new().chain([0]).chain(index.to_be_bytes()).chain(encoded_member).finalize()
}

fn hash_leaves(encoded_members: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Vec<[u8; 32]> {
    (0u16..).zip(encoded_members).map(|(index, member)| hash_leaf(index, member.as_ref())).collect()
}

fn hash_pair(left: &[u8; 32], right: &[u8; 32]) -> [u8; 32] {
    Sha256::new().chain([1]).chain(left).chain(right).finalize()
}

fn hash_level(level: &[[u8; 32]]) -> Vec<[u8; 32]> {
    level.chunks(2).map(|pair| pair.get(1).map_or(pair[0], |right| hash_pair(&pair[0], right))).collect()
}
