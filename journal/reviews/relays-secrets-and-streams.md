# Tests of relay freshness, secrets, streams and the storage port, before 0.4

A model that wrote none of these changes listed what the docs promise, read the code, and ran real processes on four cores of a
busy, shared machine. Networks had 4 validators unless stated. This is no security audit.

## Faults, all fixed

Each test was seen to fail without its fix.

| fault | how it was found | fix | test |
| --- | --- | --- | --- |
| A TPM that was cleared between `create` and its confirmation stopped the node, whose memory held the only copy of its share. | `tpm2_clear` on all four running validators, three times. At the second, three stopped, and the group key was lost. | The creation is repeated once. Clearing right after `create`, on all four, twice, then cost nothing. | `vault_that_is_cleared_during_a_write_costs_no_share` |
| After `list` had once printed nothing and `create` had failed, the node had forgotten the key. An erasure then skipped it, so an archive yielded the share until the next erasure. | Reading | An erasure always calls `destroy`. | `key_is_destroyed_even_if_the_vault_has_once_failed_to_list_it` |
| A stall became permanent: a relay that restarts without a quorum has no `latest`, which a returning member needed to find its committee. | A member missed three handoffs that replaced all its peers, and could not be dialed. Finality resumed in 0.5 s if the relay kept running, and not within 45 s if it restarted. | The node then asks for the relay's highest stored height. | `validator_catches_up_from_a_relay_without_a_freshness_proof` |
| TLS handshakes counted toward no limit. Beyond the connection limit they ran on the accepting thread. | One address, limited to 20 requests per second, repeated a ClientHello against an RSA-4096 key. The relay used 2.8 cores, and another client's median rose from 11 to 664 ms. | A handshake rate per address: 0.18 cores. | `handshakes_of_an_address_are_limited_unless_it_is_exempt` |
| `cargo test` failed for an unprivileged user on a host with swap: the test of tmpfs met the refusal of swap first. | 48 process tests as `nobody`, with a substituted `/proc/meminfo` | Only on such a host does the test accept that refusal. | the same test |

`api.md` called a heartbeat's height the latest, although a relay without a proof sends its stored height. Omitting it was rejected: the clients use it
to find an endpoint that can stream more, and such a relay can. The page now says so.

## What held

| promise | what was tried |
| --- | --- |
| `latest` never falls, and is at least what was final before the start | 97 faults in 150 s on four relays with a cycle: wipes, restored copies, pauses, and paused, killed or wiped validators, across 16 handoffs. None of 31,334 answers fell. |
| A proof needs a quorum, but no block | An empty chain; stalls before, at and after a handoff height; one member down; all restarted; a wiped upstream. Ready within 0.4 s. Without a quorum every answer that could be outdated was a 503, and the relay was ready 1 s after its return. |
| At most 16 tiers | A restart worked in tier 16, and not in tier 17. |
| The proof is no certificate or receipt | By reading: its digest has its own prefix, and fields of fixed length. |
| Challenges cost bounded work | 10 validators each got 400 nonces per second. Each used 6% of a core instead of 3%, and the median finality stayed (27 and 24 ms). With 8,000 per second at a relay, one below it was ready in 0.3 s. |
| Upgrade | Across a live switch from 0.3.0, an old relay stayed ready, and a new one became ready at the switch. The new binary opened the old relay's directory. |
| A kill loses no share | With swtpm, 217 kills of all validators at once, at random times, while wrapping and unwrapping alternated and the TPMs were killed too. The chain always resumed, and no key was left without its file. |
| A slow or failing command | 2 s per call, hangs and failures, on one node and on all. Nodes stopped only at a write, and lost nothing. A hanging `list` delayed no height. |
| The README's commands | `devnet`, `get`, `verify` and `watch` as `nobody`, with an 8 MiB lock limit and a substituted `/proc/meminfo`, on Btrfs and on overlayfs, outside cargo. |
| Streams have no gap or repeat | Python's `websockets`: 24 clients, 2,982 random resubscriptions, 323,346 certificates, TLS 1.2 and 1.3, 12 certificate reloads. Chromium's WebSocket and `EventSource` across a restart and a wipe. The Rust, TypeScript and 0.3.0 watchers, gapless and newest-only, during the 97 faults. |
| Bad input | 23 kinds of frames, with and without TLS, got the documented close codes or were served. `openssl s_client` updated keys in each TLS 1.3 suite. Slow handshakes ended after 10 s, and 200 stalled readers within 18 s, with every descriptor returned. |
| The storage port | Six runs of 110 s of random storage faults at 4 and 7 validators, with 336 power losses. Of 31 reproductions of earlier bugs, 28 pass; the other three were already known not to run through on 0.3.0. |

The script of random faults needed changes: the new `keygen` options, a retired node keeps its floor, and two faults in a row must not remove every anchor.

## The two tests that the change of secrets had altered

- Mode 0640 is still refused for a foreign group, in a test that needs root. For the node's own group it is accepted with a warning, even if `chmod` fails.
  That is weaker than 0.3.0 where several users share a primary group, and is documented.
- The assertion that an unwritable record prevents no erasure had been removed without a successor. `erasure_fails_and_keeps_the_secret_until_it_can_be_recorded` is that.

## Open

- A validator of 0.3.0 announces an upgrade after running only `--version`. If more than `f` hosts fail the new checks of storage or swap, the switch stalls the chain
  until their operators act. Only the changelog warns. This is by reading.
- A node whose vault has lost its keys, and then keeps failing, stops at its next write, and loses its share.
- A client of server-sent events that half-closes its connection loses the stream. 0.3.0 kept it.
- Any local user can hold the lock of `pelagic-tpm2-keys`, which is on the script itself, and so stop the node at its next write. This is by reading.
- Not tried on real processes: lying members or upstreams, which only the simulations cover; real swap; a physical TPM; discovery; committees above 10.
