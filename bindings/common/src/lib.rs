//! What the C library and the Python package share: the input limit, the error codes and the panic barrier.
//!
//! Every verification rule is in `pelagic-certificate`.

#[cfg(panic = "abort")]
compile_error!("the bindings need panic = \"unwind\", or a panic would abort the caller's process");

use std::panic::{AssertUnwindSafe, catch_unwind};

use pelagic_certificate::{AnchorError, Certificate, CertificateError, MAX_FILE_SIZE, TrustAnchor};

/// Why a call failed.
#[derive(Debug, PartialEq, Eq)]
pub struct Error {
    /// The stable name of the reason. A reason that the TypeScript client also has bears the same name there.
    pub code: &'static str,
    /// The reason with its values, for people.
    pub message: String,
}

/// Whether a certificate must prove that its height is final.
#[derive(Clone, Copy)]
pub enum Receipt {
    /// A certificate without a receipt is rejected.
    Required,
    /// A receipt is verified if it is present.
    Optional,
}

/// Refuses an input whose `length` exceeds [`MAX_FILE_SIZE`].
pub fn check_length(length: usize) -> Result<(), Error> {
    if length > MAX_FILE_SIZE {
        let message = format!("length {length} exceeds the limit of {MAX_FILE_SIZE} bytes");
        return Err(Error { code: "too_large", message });
    }
    Ok(())
}

/// Parses the `contents` of an anchor file.
pub fn parse_anchor(contents: &[u8]) -> Result<TrustAnchor, Error> {
    check_length(contents.len())?;
    catch_panic(|| Ok(TrustAnchor::parse(contents)?))
}

/// Parses `contents` as bytes, hex or JSON, and returns the certificate if it is valid under `anchor`.
pub fn verify_certificate(
    anchor: &TrustAnchor,
    contents: &[u8],
    receipt: Receipt,
) -> Result<Certificate, Error> {
    check_length(contents.len())?;
    catch_panic(|| {
        let certificate = Certificate::parse(contents, anchor)?;
        Ok(match receipt {
            Receipt::Required => certificate.verify_final(anchor)?.into_inner(),
            Receipt::Optional => certificate.verify(anchor)?.into_inner(),
        })
    })
}

fn catch_panic<T>(operation: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
    // The operations change nothing that outlives them.
    catch_unwind(AssertUnwindSafe(operation)).unwrap_or_else(|_| {
        let message = "the verifier panicked; standard error has the cause".into();
        Err(Error { code: "internal_error", message })
    })
}

impl From<AnchorError> for Error {
    fn from(error: AnchorError) -> Self {
        Self { code: "invalid_anchor", message: error.to_string() }
    }
}

impl From<CertificateError> for Error {
    fn from(error: CertificateError) -> Self {
        use CertificateError::*;
        let code = match error {
            UnsupportedVersion { .. } => "unsupported_version",
            Truncated { .. } | InvalidLength { .. } | InvalidBitmapLength { .. } => "invalid_length",
            CommitteeSizeOutOfRange { .. } => "invalid_committee_size",
            PaddingBitSet { .. } => "padding_bit_set",
            BelowThreshold { .. } => "below_quorum",
            HeightBelowFirst { .. } => "height_below_first",
            HeightAfterHandoff { .. } | HeightBeforeEpoch { .. } => "epoch_mismatch",
            InvalidSignaturePoint { .. } | InvalidReceiptPoint { .. } => "invalid_point",
            InvalidSignature { .. } => "invalid_signature",
            InvalidReceipt { .. } => "invalid_receipt",
            MissingReceipt { .. } => "missing_receipt",
            InvalidHex(_) => "invalid_hex",
            InvalidJson { .. } => "invalid_json",
            FieldMismatch { .. } => "field_mismatch",
            ChainIdMismatch { .. } => "chain_id_mismatch",
        };
        Self { code, message: error.to_string() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_panic_as_internal_error() {
        assert_eq!(catch_panic::<()>(|| panic!("injected")).unwrap_err().code, "internal_error");
    }
}
