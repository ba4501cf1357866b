# Null fields, an exit code, and protocol errors without CORS

**Found by** a model testing the clients and the relay.

**How it showed.** `pelagic verify` accepted `"block_hash": null`. An unusable `--high-water-mark` exited with 1, not 2. The
400 and 431 for malformed HTTP had no CORS header.

**Cause.** serde reads `null` as an absent `Option`. The error was not marked as a usage error. hyper writes those responses
itself.

**Fix.** `null` is a `FieldMismatch`, except for the receipt of a certificate without one. TypeScript ignores these fields.
hyper has no hook for its responses, so the socket adapter completes their head. The nginx file adds the header to nginx's
own errors.

**Tests.** `rejects_json_whose_fields_differ_from_encoded`, `unusable_high_water_mark_is_a_usage_error`,
`protocol_errors_allow_any_origin` and `every_response_allows_any_origin_once`.
