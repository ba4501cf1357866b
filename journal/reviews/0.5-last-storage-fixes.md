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

- A secret in UTF-16 is decoded in a growing buffer, whose earlier allocations are not erased.

## A second review: power losses and the operator's tools

Another model ran four validators and relays, with 115 variants that no peer had. No served height changed its bytes. Every commit should stay.

| change | run | verdict |
| --- | --- | --- |
| Duplicates | 321 series of 1 to 4 power losses of a relay, at random system calls, with random unsynced sectors kept and a random upstream. 97 had sealed epochs; some of those were pruned, or had a damaged block. | 319 held. One seed failed in both of its runs: [the digest of an unserved height](../bugs/new-digest-of-an-unserved-height.md), which is older than the duplicates, and open. |
| Duplicates | A file that ends inside a slot, a restart, and a damaged block | [One height was withheld](../bugs/new-torn-duplicate.md). Fixed. |
| Duplicates | A validator with a damaged block before `migrate`, before an unsealed `import` and before a sealed one; then 10 power losses, `audit` and `decommission` | Held. The record file's own copies repaired the block of the unsealed `import`. |
| `migrate` | A corrupt repair record | Held. It was moved, and the start restored it. The refusal of a foreign entry was only read. |
| `members`, `explain` | Listeners and URLs with IPv6 addresses | 403 with the default `operator_networks`, since 127.0.74.1 is IPv4. A proxy shares `::1`, so the default stays. The manual now says what to list, which works. |

A wrong guess: the first comparison showed the open bug only in the new build. It depended on whether the snapshot's sync had ended before the kill.

Not tried: a validator's unsealed heights older than two segments, which have no duplicate, and `migrate` from 0.4.0.
