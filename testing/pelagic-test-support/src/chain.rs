//! A chain whose group secret is known, so that one process can sign its certificates.

use std::ops::RangeInclusive;

use pelagic_certificate::{
    Certificate, CertificateBody, FinalCertificate, TrustAnchor, compute_freshness_digest,
    compute_receipt_digest,
};
use pelagic_crypto::bls::{HashedMessage, PublicKey, sign_message};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_crypto::sha256::compute_sha256;
use pelagic_progress::{FreshnessProof, Hex, Nonce, Progress, ProgressRequest};
use pelagic_segment::{CHUNK_HEIGHT_COUNT, Manifest, Seal, SegmentLayout};

/// A deterministic chain that starts at height 1 and has epochs of 100 heights.
#[derive(Clone)]
pub struct TestChain {
    /// The chain's trust anchor.
    pub anchor: TrustAnchor,
    /// The `committee_root` of every certificate.
    pub committee_root: [u8; 32],
    committee_size: u16,
    secret: SecretScalar,
}

impl TestChain {
    /// Creates the chain whose key derives from `seed`.
    pub fn new(seed: u8, committee_size: u16) -> Self {
        let secret = SecretScalar::generate(&mut RandomGenerator::from_seed([seed; 32]));
        let anchor = TrustAnchor::new("test-chain".into(), PublicKey::from_secret(&secret), 1, 100).unwrap();
        Self::from_secret(anchor, secret, committee_size)
    }

    /// Creates a chain of `anchor`, whose key must have this `secret`.
    pub fn from_secret(anchor: TrustAnchor, secret: SecretScalar, committee_size: u16) -> Self {
        Self { anchor, committee_root: compute_sha256(b"committee"), committee_size, secret }
    }

    /// Returns the same chain with epochs of `epoch_length` heights.
    pub fn with_epoch_length(self, epoch_length: u64) -> Self {
        let key = PublicKey::from_secret(&self.secret);
        Self { anchor: TrustAnchor::new("test-chain".into(), key, 1, epoch_length).unwrap(), ..self }
    }

    /// Returns the round of `height`. The rounds 10, 21, 32, ... are skipped, and so is round 0.
    pub fn compute_round(height: u64) -> u64 {
        height + height / 10
    }

    /// Returns the body at `height`, which every member has signed.
    pub fn build_body(&self, height: u64) -> CertificateBody {
        let member_counts =
            (0..self.committee_size).step_by(8).map(|first| (self.committee_size - first).min(8));
        CertificateBody {
            epoch: self.anchor.compute_epoch(height).unwrap(),
            height,
            round: Self::compute_round(height),
            view: 0,
            block_hash: compute_sha256(&height.to_be_bytes()),
            parent_hash: compute_sha256(&(height - 1).to_be_bytes()),
            committee_root: self.committee_root,
            transcript_root: compute_sha256(b"transcript"),
            committee_size: self.committee_size,
            signer_bitmap: member_counts.map(|member_count| 0xff >> (8 - member_count)).collect(),
        }
    }

    /// Signs `body` and its receipt.
    pub fn sign_body(&self, body: CertificateBody) -> FinalCertificate {
        let sign_digest =
            |digest: [u8; 32]| sign_message(&self.secret, &HashedMessage::hash(&digest)).to_bytes();
        let digest = body.compute_digest(self.anchor.get_chain_id());
        let receipt = Some(sign_digest(compute_receipt_digest(&digest)));
        FinalCertificate::from_verified_unchecked(Certificate {
            body,
            signature: sign_digest(digest),
            receipt,
        })
    }

    /// Returns the final certificate at `height`.
    pub fn sign_height(&self, height: u64) -> FinalCertificate {
        self.sign_body(self.build_body(height))
    }

    /// Returns the final certificates at `heights`.
    pub fn sign_range(&self, heights: RangeInclusive<u64>) -> Vec<FinalCertificate> {
        heights.map(|height| self.sign_height(height)).collect()
    }

    /// Returns another final certificate of the block at `height`.
    pub fn sign_variant(&self, height: u64) -> FinalCertificate {
        self.sign_body(CertificateBody { view: 1, ..self.build_body(height) })
    }

    /// Returns the seal of `certificates`, which must be those of one whole segment.
    pub fn seal_certificates(&self, certificates: &[FinalCertificate]) -> Seal {
        let layout = SegmentLayout::from_anchor(&self.anchor);
        let hashes = certificates
            .chunks(CHUNK_HEIGHT_COUNT as usize)
            .map(|chunk| compute_sha256(&encode_certificates(chunk)));
        let segment = layout.compute_segment(certificates[0].body.height);
        let manifest = Manifest::new(&layout, segment, certificates.len() as u64, hashes.collect()).unwrap();
        let message = HashedMessage::hash(&manifest.compute_digest(self.anchor.get_chain_id()));
        Seal::verify_signature(manifest, sign_message(&self.secret, &message).to_bytes(), &self.anchor)
            .unwrap()
    }

    /// Returns the proof that `next_height` was not final before `nonce`.
    pub fn sign_freshness(&self, nonce: Nonce, next_height: u64) -> FreshnessProof {
        let digest = compute_freshness_digest(self.anchor.get_chain_id(), &nonce.0, next_height);
        let signature = Hex(sign_message(&self.secret, &HashedMessage::hash(&digest)).to_bytes());
        FreshnessProof { nonce, path: Vec::new(), next_height, signature }
    }

    /// Returns the answer to `request` of a validator that reaches its committee, if the chain ends at `final_height`.
    pub fn build_progress(&self, request: &ProgressRequest, final_height: Option<u64>) -> Progress {
        let next_height = final_height.unwrap_or(0) + 1;
        let proofs = request.nonces.iter().map(|nonce| self.sign_freshness(*nonce, next_height)).collect();
        Progress { final_height, live_age_ms: Some(0), is_partitioned: false, proofs }
    }

    /// Returns certificates with placeholder signatures, quickly, for code that does not verify them.
    pub fn build_unsigned_range(&self, heights: RangeInclusive<u64>) -> Vec<FinalCertificate> {
        let build = |height| Certificate {
            body: self.build_body(height),
            signature: [1; 48],
            receipt: Some([2; 48]),
        };
        heights.map(build).map(FinalCertificate::from_verified_unchecked).collect()
    }
}

/// Returns the concatenated encodings of `certificates`.
pub fn encode_certificates(certificates: &[FinalCertificate]) -> Vec<u8> {
    Vec::from_iter(certificates.iter().map(|certificate| certificate.encode())).concat()
}
