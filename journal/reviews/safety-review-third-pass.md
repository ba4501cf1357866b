# Third pass over safety, before 0.3

A model that wrote none of the code searched for violations of P1, P4 and P7 at 8bdcc21. It read `safety/`, the ledger,
the epochs, `validator/`, the control log, the share derivation, the node's storage and driver, and the history. It skipped
the open findings of the [earlier](safety-review-second-pass.md) [passes](safety-review-second-pass-keys.md). This is no
security audit, and nobody else has reviewed its fixes.

It found one violation of P7, and one of S5, on which P1 and P4 rest. So it is not the pass that finds none. The seeded
search can reach neither: its committees are small, and its disk has no sectors. Each test below failed before its fix.

## 1. From 971 members, no endorser can serve an absent receiver's bundle (P7). Fixed

A bundle has `q` records, which the proofs of knowledge had grown to 1,619 bytes. At 1,000 members its response has
1,079,946 bytes, and the transport drops a message above 1 MiB. A member that is absent from a ceremony then never gets
that share, and with `f` faulty members fewer than `q` shares remain. A unit test in
`types/message.rs` shows the size. No ceremony of that size was run. No release has this format.

| option | result |
| --- | --- |
| Serve a bundle in parts | Not built. Only the whole bundle has a digest, so a false part could not be attributed. |
| Allow at most 970 members | It would refuse a genesis file that 0.2 accepts. |
| Raise the limit to 1.25 MiB | Chosen. The test also covers the largest completion, committee and history page. |

## 2. Two torn replacements of the journal drop acknowledged commits (S5). Fixed

A power loss writes only the first sector of a snapshot. The node continues in the other file, and commits a lock. The
next snapshot has the same generation and offset. If a second power loss writes only its other sectors, and those equal
the first snapshot's, the first snapshot becomes valid. The next start then loads it, without the lock and without an error.

It needs two power losses, each during a replacement, so it is improbable. Equal sectors are plausible, since a snapshot
ends with the acknowledged ciphertexts and the blocks. A unit test in `storage/journal.rs` shows the lost commit. No
conflicting certificate was built from it. By reading, 0.2 has the fault too.

| option | result |
| --- | --- |
| Give each attempt another generation or a salt | No effect: both are in the first sector, and the others stay equal. |
| Erase the other file's header at every start | Not built. Every start would change a journal file. |
| Erase it if it names the next generation | Chosen. The format is unchanged, and a start has one more `fdatasync`. |

## Demonstrated, but no violation of P1, P4 or P7

**One guest could keep an isolated member from returning (B8, P6). Fixed.** The member polled one guest per heartbeat,
the first that asked. A guest that polls often and never answers took that turn. Each guest now has its own interval,
which still keeps two isolated members from polling each other without end. These are the virtual times until the next
final height, with four members of which the quorum needs the isolated one, and one seed:

| the other guest polls | one turn for all guests | one turn per guest |
| --- | --- | --- |
| once | 1.3 s | 1.3 s |
| every 100 ms | 14.9 s | 1.3 s |
| every 10 ms | 19.3 s | 1.3 s |
| every 2 ms | 79.3 s | 1.3 s |
| every 1 ms | over 1,200 s | 1.3 s |

All guests still share one quota of 512 requests per second, which a much larger flood can use up.

**K8's growth ignored a backlog (P8). Fixed.** With one participant absent, any arrival after the `q`-th made the window
wait `W` on the clock, while the backlog consumed the lead. With `W` of 120 s and 1,000 heights per second, it closed after
121 s instead of 5 s. The growth now counts final heights like the window itself.

**A guest's message limit is below the responses that B8 and S12 expect from guests. Not fixed in this pass.** A connection
that a guest has opened is closed at a message above 128 KiB. In a test of the real transport, a message of the size of a
committee of 400 arrived (98,804 bytes), and one of 600 did not (148,204). A full history page at 400 members has 156,160
bytes, and by reading the page does not shrink after a failure. The simulator has no such limit. A limit of 512 KiB would
fit both, and raise the memory that 128 guests can occupy from 16 to 64 MiB.

## Read without a finding

| subject | what was tried |
| --- | --- |
| S2's refusal at a certified height | Restarts, reopened heights, dropped early final heights and jumps. A certificate leaves the journal only when the checkpoint passes it. After a jump, the ledger forgets certificates before the checkpoint advances; only the callers then exclude those heights, which are closed. |
| S12's share claims | Stale claims of members that later retire or lose a disk, a carried-over root, a member that leaves twice, and a receipt that only the leaver is shown. |
| S13 | A jump to a refreshed sharing, whose share is live at the log's first position: recovery cannot end there, because `f + 1` correct signers report a longer log. Block votes of a returning member. |
| `has_generated_key` | It suppresses a key only at a decided position, and a new position resets it. A key that is still being written is found later. |
| B8's replies | Certificates are verified against the anchor. A guest's answer counts toward neither recovery nor retirement. |
| erasure | Receipts that a power loss drops after the erasure, the order of sharings after a jump, and a forged ceremony in a served sharing of 0.1, which its root covers. |
| files | The order of history writes and journal syncs, concurrent writes of one blob, interrupted erasures and imports, and two torn appends, which can only restore a commit that nothing follows. |

## By reading only

- The bound of `f` faults must hold for past committees too. A disk that is rolled back with its secrets is faulty in the
  committee of that time, together with a dishonest member that has since left. `docs/security.md` says only "each committee".
- A corrupt `format.json`, `anchor.json` or `history/anchor.json` stops the start. They are public, but are not fetched again.

The data of 0.1 and 0.2 was reviewed only through the code that reads it. The arithmetic, the views and the selection of
drafts were not reviewed.
