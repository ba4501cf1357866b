//! The certificate verifier as a C library. cbindgen generates `include/pelagic.h` from this file.

#![allow(unsafe_code, reason = "C passes raw pointers")]

use std::ffi::{c_char, c_void};
use std::{mem, ptr, slice};

use pelagic_bindings_common::{Error, Receipt, check_length, parse_anchor, verify_certificate};
use pelagic_certificate::{Certificate, MAX_COMMITTEE_SIZE, MAX_FILE_SIZE, TrustAnchor};

/// The largest `length` of an anchor or a certificate.
pub const PELAGIC_MAX_INPUT_SIZE: usize = 65536;
/// The size of the signer bitmap of the largest committee.
pub const PELAGIC_MAX_BITMAP_SIZE: usize = 125;

// cbindgen cannot evaluate another crate's constants.
const _: () = assert!(PELAGIC_MAX_INPUT_SIZE == MAX_FILE_SIZE);
const _: () = assert!(PELAGIC_MAX_BITMAP_SIZE == MAX_COMMITTEE_SIZE.div_ceil(8) as usize);

/// A trust anchor with its prepared key. It is immutable, so threads may share it.
pub struct PelagicAnchor(TrustAnchor);

/// The fields of a verified certificate.
#[repr(C)]
pub struct PelagicCertificate {
    /// The epoch that covers `height`.
    pub epoch: u64,
    /// The block's height.
    pub height: u64,
    /// The chain's slot, which increases with `height` and may skip.
    pub round: u64,
    /// The agreement attempt.
    pub view: u32,
    /// The number of members.
    pub committee_size: u16,
    /// The number of bits set in `signer_bitmap`.
    pub signer_count: u16,
    /// The certified block.
    pub block_hash: [u8; 32],
    /// The block certified at `height - 1`.
    pub parent_hash: [u8; 32],
    /// The Merkle root over the members' indices and public keys.
    pub committee_root: [u8; 32],
    /// A commitment to the ceremony that produced the shares.
    pub transcript_root: [u8; 32],
    /// Member `i` is bit `i % 8` of byte `i / 8`. The bits from `committee_size` on are clear.
    pub signer_bitmap: [u8; PELAGIC_MAX_BITMAP_SIZE],
    /// Whether a valid receipt proves that `height` is final.
    pub is_final: bool,
}

/// Why a call failed. Both strings are NUL-terminated UTF-8, and empty after a success.
#[repr(C)]
pub struct PelagicError {
    /// The stable name of the reason, such as "missing_receipt".
    pub code: [c_char; 32],
    /// The reason with its values, for people. It is truncated to fit.
    pub message: [c_char; 256],
}

/// Parses the contents of an anchor file. Returns NULL on failure.
/// Release the result with `pelagic_free_anchor`.
///
/// # Safety
/// `contents` must point to `length` readable bytes. `error` must be writable, or NULL.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn pelagic_parse_anchor(
    contents: *const c_void,
    length: usize,
    error: *mut PelagicError,
) -> *mut PelagicAnchor {
    // SAFETY: the caller guarantees `contents` and `error`.
    let anchor = unsafe { report_result(borrow_contents(contents, length).and_then(parse_anchor), error) };
    anchor.map_or(ptr::null_mut(), |anchor| Box::into_raw(Box::new(PelagicAnchor(anchor))))
}

/// Releases `anchor`. NULL is ignored.
///
/// # Safety
/// `anchor` must come from `pelagic_parse_anchor`, and no thread may use it during or after this call.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn pelagic_free_anchor(anchor: *mut PelagicAnchor) {
    if check_pointer("anchor", anchor).is_ok() {
        // SAFETY: the caller returns the box that `pelagic_parse_anchor` allocated.
        drop(unsafe { Box::from_raw(anchor) });
    }
}

/// Returns true if `contents`, which is bytes, hex or JSON, is a valid certificate with a receipt:
/// its height is final. Fills `certificate` if so, and zeroes it otherwise.
///
/// # Safety
/// `anchor` must come from `pelagic_parse_anchor`. `contents` must point to `length` readable bytes.
/// `certificate` must be writable. `error` must be writable, or NULL.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn pelagic_verify_final(
    anchor: *const PelagicAnchor,
    contents: *const c_void,
    length: usize,
    certificate: *mut PelagicCertificate,
    error: *mut PelagicError,
) -> bool {
    // SAFETY: the caller guarantees every pointer.
    unsafe { report_result(verify_into(anchor, contents, length, Receipt::Required, certificate), error) }
        .is_some()
}

/// Like `pelagic_verify_final`, but also accepts a certificate without a receipt.
/// True does not mean that the height is final; `certificate->is_final` does.
///
/// # Safety
/// As for `pelagic_verify_final`.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn pelagic_verify_allowing_no_receipt(
    anchor: *const PelagicAnchor,
    contents: *const c_void,
    length: usize,
    certificate: *mut PelagicCertificate,
    error: *mut PelagicError,
) -> bool {
    // SAFETY: the caller guarantees every pointer.
    unsafe { report_result(verify_into(anchor, contents, length, Receipt::Optional, certificate), error) }
        .is_some()
}

/// Writes the verified fields, or zeroes, to `output`. The preconditions are those of [`pelagic_verify_final`].
unsafe fn verify_into(
    anchor: *const PelagicAnchor,
    contents: *const c_void,
    length: usize,
    receipt: Receipt,
    output: *mut PelagicCertificate,
) -> Result<(), Error> {
    check_pointer("certificate", output)?;
    let result = check_pointer("anchor", anchor).and_then(|()| {
        // SAFETY: `anchor` is not null, and the caller guarantees it and `contents`.
        let (anchor, contents) = unsafe { (&(*anchor).0, borrow_contents(contents, length)?) };
        verify_certificate(anchor, contents, receipt)
    });
    // SAFETY: `output` is aligned and writable. `contents`, which it may overlap, is no longer borrowed.
    // Zero is a valid value of every field.
    unsafe { output.write(result.as_ref().map_or(mem::zeroed(), convert_certificate)) };
    result.map(drop)
}

fn convert_certificate(Certificate { body, receipt, .. }: &Certificate) -> PelagicCertificate {
    PelagicCertificate {
        epoch: body.epoch,
        height: body.height,
        round: body.round,
        view: body.view,
        committee_size: body.committee_size,
        signer_count: body.count_signers(),
        block_hash: body.block_hash,
        parent_hash: body.parent_hash,
        committee_root: body.committee_root,
        transcript_root: body.transcript_root,
        signer_bitmap: std::array::from_fn(|index| body.signer_bitmap.get(index).copied().unwrap_or(0)),
        is_final: receipt.is_some(),
    }
}

fn check_pointer<T>(name: &str, pointer: *const T) -> Result<(), Error> {
    let message = if pointer.is_null() {
        format!("{name} is NULL")
    } else if !pointer.is_aligned() {
        format!("{name} is not aligned to {} bytes", align_of::<T>())
    } else {
        return Ok(());
    };
    Err(Error { code: "invalid_argument", message })
}

/// Unless it is null or `length` exceeds the limit, `contents` must point to `length` bytes that outlive `'a`.
unsafe fn borrow_contents<'a>(contents: *const c_void, length: usize) -> Result<&'a [u8], Error> {
    check_pointer("contents", contents)?;
    check_length(length)?;
    // SAFETY: `contents` is not null, `length` is below `isize::MAX`, and the caller guarantees the rest.
    Ok(unsafe { slice::from_raw_parts(contents.cast(), length) })
}

/// Describes `result` in `output`, which must be writable or null, and returns its value.
unsafe fn report_result<T>(result: Result<T, Error>, output: *mut PelagicError) -> Option<T> {
    if !output.is_null() {
        let (code, message) = result.as_ref().err().map_or(("", ""), |error| (error.code, &error.message));
        // SAFETY: the caller guarantees `output`, whose alignment is 1.
        unsafe { output.write(PelagicError { code: encode_string(code), message: encode_string(message) }) };
    }
    result.ok()
}

/// Returns the longest prefix of whole characters of `text` that fits with a terminating NUL.
fn encode_string<const SIZE: usize>(text: &str) -> [c_char; SIZE] {
    let prefix = &text.as_bytes()[..text.floor_char_boundary(SIZE - 1)];
    std::array::from_fn(|index| prefix.get(index).map_or(0, |&byte| byte as c_char))
}
