# Review of the last storage fixes of 0.5

A model that wrote none of these changes read them, and ran them on four validators and a relay.

## Finds

All are fixed: [a duplicate of another anchor](../bugs/new-duplicate-of-another-anchor.md), [duplicates that were never freed](../bugs/new-duplicates-were-never-freed.md), and [a refused `explain`](../bugs/new-explain-refused-on-the-host.md).

## What held

- A validator and a relay had 115 variants that no peer had. A damaged block and a deleted record file, before and after the seal, changed and withheld none. The build before the duplicates changed them. `audit`, `export` and `import` then passed.
- After an upgrade from 0.4.0, both recovered from a damaged block, a damaged tail, a truncation and a deletion. That run had no variants.
- A relay recovered from a full disk four times, once in `duplicates-v1.bin`.
- A validator ran with its configuration, identity, token and genesis in UTF-16. A relay forwarded a real `/v1/members`.
- `pelagic members` worked with a listener on 127.0.0.1, `0.0.0.0`, `[::]` and a specific IPv4 address, with `http_proxy` set.

`migrate` and discovery were only read, and run by their own tests.

## Changed tests

| test | change | verdict |
| --- | --- | --- |
| `open_with_substitute`, and the tests of substitutes and variants in `pelagic-http`, `pelagic-relay` and `archive.rs` | They delete the duplicates first | As strict. They would otherwise no longer reach a substitute. |
| `substitute_stays_withheld_if_its_seal_lacks_the_original`, `substitute_in_the_running_epoch_is_withheld` | They expect 49 served heights instead of 101 | The intended change. Availability after one fault, which they used to check, is now checked in `duplicates.rs`, with the same bytes. After two faults it is given up. |
| The two former expected failures of bug 156 | Ordinary tests | Stricter. They also pass if the height is withheld, which `duplicates.rs` rules out for one fault. |
| `migration_carries_on_without_unreadable_public_blocks_and_fences_nothing_for_other_ones` | A sharing must now be refused; more names, and a sparse file | As strict, for the intended change. |
| `Network::write_configs` | Every test on processes lists 127.0.0.0/8 | **Weaker:** one test was left with the default, and did not run `explain`. It does now. |
| `host.rs`, `origin.rs`, `sentry_hosts.py` | They list loopback | As strict. The test of a proxy keeps the default. |
| `node_takes_only_one_loopback_address_for_an_operator`, the test of defaults in `sentries.rs` | The new default | As strict. |
| `over_two_thirds_of_the_committee_decide_its_scope`, the test of an old file in `discovery.rs` | They expect single hosts | As strict. The two former networks are now checked on `find_network` alone. |
| `dishonest_member_is_proved_offline` | The proof is in UTF-16 | As strict. Its second file now has the UTF-8 byte order mark. |

## Not tried

- A power loss can keep the size of a duplicate and lose its end. The pass after a start does not fill that slot.
- A secret in UTF-16 is decoded in a growing buffer, whose earlier allocations are not erased.
