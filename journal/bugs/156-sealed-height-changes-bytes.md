# 156: A sealed height returned with other bytes

- **Found by** a model testing stored data, on 0.4.0.
- **Symptom.** An `immutable` URL served another valid variant: on a pruned relay after a flipped bit in a seal or its variants, or behind a lagging upstream; on a validator after a repair.
- **Cause.** The stream, the backfill and the copy by ranges each wrote such a height, and none compared it with what had been served.
- **Fix.** Every write of a relay and of `import` goes through `History::insert_unchanged`, which compares a sealed or pruned height with its digest. A relay drops streamed heights that it has pruned.
  A validator's ledger takes a sealed height only from a chunk, and the copier fetches that under the stored seal. See [the design](../design/immutable-heights.md).
- **Cost.** A validator downloads a chunk of up to 380 KiB for one corrupt sealed record. A relay answers 503 for a height whose variant no source has.
- **Tests.** `sealed_height_accepts_only_its_earlier_bytes_*`; the relay's `pruned_relay_keeps_its_bytes_*`, `pruned_relay_stores_no_old_height_*` and `relay_repairs_a_sealed_record_*`;
  the simulator's `corrupt_sealed_record_returns_with_the_same_bytes_even_after_a_partition`.
