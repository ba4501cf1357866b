//! Registrations of encryption keys.

use pelagic_dkg::Registration;

use crate::fixture::{Fixture, list_invalid_keys};

#[test]
fn accepts_only_a_key_that_its_owner_holds_and_signed_for_this_context() {
    let Fixture { dealer_keys, decryption_keys, mut rng, .. } = Fixture::create_genesis();
    let context = [1; 32];
    let [owner, other_owner] = [0, 1].map(|index| dealer_keys[index].derive_public_key());
    let [valid, other] = [0, 1]
        .map(|index| Registration::create(&context, &decryption_keys[index], &dealer_keys[index], &mut rng));
    let sign_as_owner = |registration: Registration| Registration {
        signature: dealer_keys[0].sign_message(&registration.compute_signed_digest(&context)),
        ..registration
    };
    let mut cases = vec![
        (context, valid.clone(), &owner, true),
        ([2; 32], valid.clone(), &owner, false),
        (context, valid.clone(), &other_owner, false),
        (context, Registration { signature: other.signature, ..valid }, &owner, false),
        (context, sign_as_owner(valid.clone()), &owner, true),
        (context, sign_as_owner(other.clone()), &owner, false),
        (
            context,
            sign_as_owner(Registration { encryption_key: other.encryption_key, ..valid }),
            &owner,
            false,
        ),
    ];
    for (encryption_key, _) in list_invalid_keys(valid.encryption_key) {
        cases.push((context, sign_as_owner(Registration { encryption_key, ..valid }), &owner, false));
    }
    cases.push((context, other, &other_owner, true));

    let (batch, expected): (Vec<_>, Vec<_>) = cases
        .iter()
        .map(|(context, registration, owner, is_valid)| ((*context, registration, *owner), *is_valid))
        .unzip();
    assert_eq!(Registration::verify_registrations(&batch, &mut rng), expected);
    for (entry, is_valid) in batch.into_iter().zip(expected) {
        assert_eq!(Registration::verify_registrations(&[entry], &mut rng), [is_valid]);
    }
    assert_eq!(Registration::verify_registrations(&[(context, &valid, &owner); 20], &mut rng), [true; 20]);
}
