//! The certificate verifier as a Python module. `pelagic_certificate.pyi` declares its types.

use pelagic_bindings_common::{Error, Receipt, parse_anchor, verify_certificate};
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::PyString;

pyo3::create_exception!(
    pelagic_certificate,
    PelagicError,
    PyValueError,
    "An anchor or a certificate was rejected. `code` is the stable name of the reason."
);

/// A chain's identity, group public key and epoch schedule. Create it once; threads may share it.
#[pyclass(module = "pelagic_certificate", frozen, eq)]
#[derive(PartialEq)]
struct TrustAnchor(pelagic_certificate::TrustAnchor);

#[pymethods]
impl TrustAnchor {
    #[new]
    fn new(contents: &Bound<'_, PyAny>) -> PyResult<Self> {
        process_contents(contents, parse_anchor).map(Self)
    }

    /// The chain's identifier.
    #[getter]
    fn get_chain_id(&self) -> &str {
        self.0.get_chain_id()
    }

    /// The group public key, as a compressed G2 point.
    #[getter]
    fn get_group_public_key(&self) -> [u8; 96] {
        self.0.get_group_public_key().to_bytes()
    }

    /// The lowest height that has a certificate.
    #[getter]
    fn get_first_height(&self) -> u64 {
        self.0.get_first_height()
    }

    /// The number of heights per epoch.
    #[getter]
    fn get_epoch_length(&self) -> u64 {
        self.0.get_epoch_length()
    }

    /// Lets `pickle`, and so `multiprocessing`, copy the anchor.
    fn __getnewargs__(&self) -> (String,) {
        (self.0.to_json(),)
    }

    fn __repr__(&self, python: Python<'_>) -> PyResult<String> {
        Ok(format!("TrustAnchor({})", PyString::new(python, &self.0.to_json()).repr()?))
    }
}

/// The fields of a verified certificate. Only verification creates one.
#[pyclass(module = "pelagic_certificate", frozen, get_all)]
struct Certificate {
    /// The epoch that covers `height`.
    epoch: u64,
    /// The block's height.
    height: u64,
    /// The chain's slot, which increases with `height` and may skip.
    round: u64,
    /// The agreement attempt.
    view: u32,
    /// The certified block.
    block_hash: [u8; 32],
    /// The block certified at `height - 1`.
    parent_hash: [u8; 32],
    /// The Merkle root over the members' indices and public keys.
    committee_root: [u8; 32],
    /// A commitment to the ceremony that produced the shares.
    transcript_root: [u8; 32],
    /// The number of members.
    committee_size: u16,
    /// The number of bits set in `signer_bitmap`.
    signer_count: u16,
    /// The members that voted: member `i` is bit `i % 8` of byte `i / 8`.
    signer_bitmap: Vec<u8>,
    /// Whether a valid receipt proves that `height` is final.
    is_final: bool,
    /// The binary form.
    encoded: Vec<u8>,
}

#[pymethods]
impl Certificate {
    fn __repr__(&self) -> String {
        let finality = if self.is_final { "final" } else { "without a receipt" };
        let block_hash = pelagic_certificate::encode_hex(&self.block_hash);
        format!("<Certificate, {finality}: height {}, block {block_hash}>", self.height)
    }
}

impl From<pelagic_certificate::Certificate> for Certificate {
    fn from(certificate: pelagic_certificate::Certificate) -> Self {
        let (encoded, body) = (certificate.encode(), certificate.body);
        Self {
            epoch: body.epoch,
            height: body.height,
            round: body.round,
            view: body.view,
            block_hash: body.block_hash,
            parent_hash: body.parent_hash,
            committee_root: body.committee_root,
            transcript_root: body.transcript_root,
            committee_size: body.committee_size,
            signer_count: body.count_signers(),
            signer_bitmap: body.signer_bitmap,
            is_final: certificate.receipt.is_some(),
            encoded,
        }
    }
}

/// Returns the certificate in `contents`, which is bytes, hex or JSON, if it is valid and has a receipt:
/// its height is final. Raises `PelagicError` otherwise.
#[pyfunction]
fn verify_final(anchor: &TrustAnchor, contents: &Bound<'_, PyAny>) -> PyResult<Certificate> {
    process_contents(contents, |bytes| verify_certificate(&anchor.0, bytes, Receipt::Required))
        .map(From::from)
}

/// Like `verify_final`, but also accepts a certificate without a receipt.
/// A result does not mean that the height is final; its `is_final` does.
#[pyfunction]
fn verify_allowing_no_receipt(anchor: &TrustAnchor, contents: &Bound<'_, PyAny>) -> PyResult<Certificate> {
    process_contents(contents, |bytes| verify_certificate(&anchor.0, bytes, Receipt::Optional))
        .map(From::from)
}

/// Runs `operation` on the bytes of `contents` without the interpreter lock, and raises its error.
fn process_contents<T: Send>(
    contents: &Bound<'_, PyAny>,
    operation: impl FnOnce(&[u8]) -> Result<T, Error> + Send,
) -> PyResult<T> {
    let python = contents.py();
    let bytes: PyBackedBytes = if let Ok(text) = contents.cast::<PyString>() {
        text.encode_utf8()?.into()
    } else if let Ok(bytes) = contents.extract() {
        bytes
    } else {
        let message =
            format!("contents is {}; expected bytes, bytearray or str", contents.get_type().name()?);
        return Err(PyTypeError::new_err(message));
    };
    python.detach(|| operation(&bytes)).or_else(|Error { code, message }| {
        let exception = PelagicError::new_err(message);
        exception.value(python).setattr("code", code)?;
        Err(exception)
    })
}

/// Verifies Pelagic finality certificates.
#[pymodule(name = "pelagic_certificate")]
mod module {
    #[pymodule_export]
    use super::{Certificate, PelagicError, TrustAnchor, verify_allowing_no_receipt, verify_final};
}
