//! Proves to a peer that a validator is in a committee of which the peer knows only the root.

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_certificate::{compute_member_path, compute_path_root};

use crate::bytes::{Bytes, Hash, encode_value};
use crate::identifiers::PeerId;
use crate::identity::PublicIdentity;
use crate::object::{EncodedObject, ObjectId};
use crate::store::Store;

/// A leaf of a `committee_root` with its Merkle path. Every wire version reads this encoding, so it cannot change.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct MembershipProof {
    index: u16,
    member: PublicIdentity,
    path: Vec<Option<[u8; 32]>>,
}

impl MembershipProof {
    /// Returns the proof for `peer`, if it is one of `members`.
    pub fn new(members: &[PublicIdentity], peer: PeerId) -> Option<Self> {
        let (index, member) = (0..).zip(members).find(|(_, member)| member.transport_key == peer)?;
        let path = compute_member_path(members.iter().map(encode_value), index);
        Some(Self { index, member: member.clone(), path })
    }

    /// Returns the members of the committee `root`, if `store` has them intact.
    pub fn read_members(store: &dyn Store, root: Hash) -> Option<Vec<PublicIdentity>> {
        let encoded = EncodedObject::read_from(store, ObjectId::Committee(root)).ok()??;
        borsh::from_slice(&encoded.into_bytes()).ok()
    }

    /// Returns the `committee_root` in which this proof places `peer`, if it is about `peer`.
    pub fn compute_root(&self, peer: PeerId) -> Option<Hash> {
        (self.member.transport_key == peer)
            .then(|| Bytes(compute_path_root(&encode_value(&self.member), self.index, &self.path)))
    }
}
