//! Checks signatures, hashing and pairings against RFC 9380 and blst.

use blst::min_sig;
use pelagic_crypto::bls::{
    HashedMessage, POSSESSION_TAG, PreparedPublicKey, PublicKey, SIGNATURE_TAG, Signature, prove_possession,
    sign_message,
};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;

#[test]
fn keys_and_signatures_match_blst() {
    let mut rng = RandomGenerator::from_seed([1; 32]);
    for message_length in 0..100 {
        let secret = SecretScalar::generate(&mut rng);
        let message = &rng.generate_array::<100>()[..message_length];
        let expected_secret = min_sig::SecretKey::from_bytes(&*secret.to_bytes()).unwrap();
        let key = PublicKey::from_secret(&secret);
        assert_eq!(key.to_bytes(), expected_secret.sk_to_pk().compress());
        assert_eq!(PublicKey::from_bytes(&key.to_bytes()), Ok(key));

        let hashed = HashedMessage::hash(message);
        let signature = sign_message(&secret, &hashed);
        let expected_signature = expected_secret.sign(message, SIGNATURE_TAG, &[]);
        assert_eq!(signature.to_bytes(), expected_signature.compress());
        assert_eq!(signature.to_uncompressed(), expected_signature.serialize());
        assert_eq!(Signature::from_bytes(&signature.to_bytes()), Ok(signature));
        assert_eq!(Signature::from_uncompressed(&signature.to_uncompressed()), Ok(signature));

        let proof = prove_possession(&secret);
        assert_eq!(proof.to_bytes(), expected_secret.sign(&key.to_bytes(), POSSESSION_TAG, &[]).compress());
        assert!(key.verify_possession(&proof));
        assert!(!key.verify_possession(&signature));

        let prepared = PreparedPublicKey::new(&key);
        assert!(key.verify_signature(&hashed, &signature));
        assert!(prepared.verify_signature(&hashed, &signature));
        assert!(!prepared.verify_signature(&hashed, &proof));
    }
}
