//! What a copy of `identity.json` yields. Both tests are expected to fail: "A leaked identity" in docs/known-issues.md.

use pelagic_protocol::types::entry::ReceiverKey;
use pelagic_protocol::{SecretName, load_ceremony};

use crate::support::{TIMEOUT, create_simulation, get_first_position, is_ready, list_secrets, stop_chain_at};

const EPOCH_LENGTH: u64 = 24;
const MEMBER: usize = 3;

/// The authentication key is in `identity.json`, and the encrypted sub-shares are public (M3).
#[test]
#[should_panic(expected = "is encrypted to its identity")]
fn share_of_an_absent_member_is_encrypted_to_no_key_of_its_identity() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    simulation.crash_node(MEMBER);
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    let (genesis, store) = (&simulation.genesis, simulation.nodes[0].get_store());
    let open = load_ceremony(store, genesis.hash, get_first_position(0)).unwrap().unwrap().open;
    assert!(matches!(open.keys[0], ReceiverKey::Fresh(_)));
    assert!(
        open.keys[MEMBER].get_encryption_key()
            != Some(genesis.committee.get_members()[MEMBER].authentication_key),
        "the share of member {MEMBER} is encrypted to its identity"
    );
}

/// The copy has the identity and an empty disk, like the member after a disk loss.
#[test]
#[should_panic(expected = "the copy has a share")]
fn copy_of_an_identity_gets_no_share_while_the_original_is_down() {
    let mut simulation = create_simulation(1000);
    simulation.wipe_disk(MEMBER);
    simulation.start_node(MEMBER);
    simulation.parameters.max_backlog = 1;
    simulation.run_until(TIMEOUT, |simulation| is_ready(simulation, MEMBER));
    let is_share = |name: &String| matches!(SecretName::parse_name(name), Some(SecretName::Share { .. }));
    assert!(!list_secrets(&simulation, MEMBER).iter().any(is_share), "the copy has a share");
}
