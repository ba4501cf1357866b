// The Pelagic certificate verifier. cbindgen generates this file from src/lib.rs; do not edit it.

#ifndef PELAGIC_H
#define PELAGIC_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __GNUC__
#define PELAGIC_MUST_USE __attribute__((warn_unused_result))
#else
#define PELAGIC_MUST_USE
#endif

// The largest `length` of an anchor or a certificate.
#define PELAGIC_MAX_INPUT_SIZE 65536

// The size of the signer bitmap of the largest committee.
#define PELAGIC_MAX_BITMAP_SIZE 125

// A trust anchor with its prepared key. It is immutable, so threads may share it.
typedef struct PelagicAnchor PelagicAnchor;

// Why a call failed. Both strings are NUL-terminated UTF-8, and empty after a success.
typedef struct PelagicError {
  // The stable name of the reason, such as "missing_receipt".
  char code[32];
  // The reason with its values, for people. It is truncated to fit.
  char message[256];
} PelagicError;

// The fields of a verified certificate.
typedef struct PelagicCertificate {
  // The epoch that covers `height`.
  uint64_t epoch;
  // The block's height.
  uint64_t height;
  // The chain's slot, which increases with `height` and may skip.
  uint64_t round;
  // The agreement attempt.
  uint32_t view;
  // The number of members.
  uint16_t committee_size;
  // The number of bits set in `signer_bitmap`.
  uint16_t signer_count;
  // The certified block.
  uint8_t block_hash[32];
  // The block certified at `height - 1`.
  uint8_t parent_hash[32];
  // The Merkle root over the members' indices and public keys.
  uint8_t committee_root[32];
  // A commitment to the ceremony that produced the shares.
  uint8_t transcript_root[32];
  // Member `i` is bit `i % 8` of byte `i / 8`. The bits from `committee_size` on are clear.
  uint8_t signer_bitmap[PELAGIC_MAX_BITMAP_SIZE];
  // Whether a valid receipt proves that `height` is final.
  bool is_final;
} PelagicCertificate;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Parses the contents of an anchor file. Returns NULL on failure.
// Release the result with `pelagic_free_anchor`.
//
// # Safety
// `contents` must point to `length` readable bytes. `error` must be writable, or NULL.
PELAGIC_MUST_USE
struct PelagicAnchor *pelagic_parse_anchor(const void *contents,
                                           size_t length,
                                           struct PelagicError *error);

// Releases `anchor`. NULL is ignored.
//
// # Safety
// `anchor` must come from `pelagic_parse_anchor`, and no thread may use it during or after this call.
void pelagic_free_anchor(struct PelagicAnchor *anchor);

// Returns true if `contents`, which is bytes, hex or JSON, is a valid certificate with a receipt:
// its height is final. Fills `certificate` if so, and zeroes it otherwise.
//
// # Safety
// `anchor` must come from `pelagic_parse_anchor`. `contents` must point to `length` readable bytes.
// `certificate` must be writable. `error` must be writable, or NULL.
PELAGIC_MUST_USE
bool pelagic_verify_final(const struct PelagicAnchor *anchor,
                          const void *contents,
                          size_t length,
                          struct PelagicCertificate *certificate,
                          struct PelagicError *error);

// Like `pelagic_verify_final`, but also accepts a certificate without a receipt.
// True does not mean that the height is final; `certificate->is_final` does.
//
// # Safety
// As for `pelagic_verify_final`.
PELAGIC_MUST_USE
bool pelagic_verify_allowing_no_receipt(const struct PelagicAnchor *anchor,
                                        const void *contents,
                                        size_t length,
                                        struct PelagicCertificate *certificate,
                                        struct PelagicError *error);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* PELAGIC_H */
