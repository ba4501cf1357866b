# Budgets for drafts, and the handoff's serial path

## Problem

Four scenarios with 400 processes missed their handoff in 0.2, and directed simulator tests showed three attacks:

- One member forced a CarryOver with a late complaint against itself in a superseded refresh. Every correct member
  spent its only turn on a draft that both named and accused that dealer.
- Proposers took turns to announce drafts that they never served, and so held an endorser's four download slots.
- `f` proposers made each of 31 endorsers download 330 completions of one dealer, or store 848 kB of bundles where one
  sharing has 178 kB. Computed for 400 members, that is 4.5 GB and 1.8 GB. One member caused 29 refreshes in an epoch.

A profile of 100 processes, scaled to emulate 400, found two feedback loops. The first proposer verified its 133 skipped
proofs before it announced anything; meanwhile 14 to 71 members took their turn and did the same. And a false complaint
banned its sender, whose acknowledgements were then dropped, so every dealer encrypted to 133 live members.

## Options

| option | result |
| --- | --- |
| No ban for a false complaint, 5 s tiers for an Activate, and cheap removal of temporary files | One run each at 400: `false-accusers` handed off in 13.7 s; `handoff-crash-points` still carried over; `absence-and-disk-loss` completed 0 of 3. |
| Certified encryptions, with `f + 1` attestations each | Emulated: 15.6 s against 17.9 s, for more processor time, and one guaranteed copy of a bundle instead of 94. Not adopted. |
| Endorsers prefetch while the proposer verifies | Not built. Members already download the same `q` completions, so there is nothing to prefetch. |
| **The proposer announces at once** | Chosen. A quorum of endorsers verifies every proof anyway. The proposer verifies only if no quorum forms, and then has a second draft. |
| A fixed number of download slots for drafts | That was 0.2. Any order of the slots that a peer can influence starves somebody. |
| **Tickets, tiers and accounts** | Chosen. Nothing is exclusive: every admitted draft downloads, at its proposer's expense. |

Tier 0 has four ranks. With one rank and a third of the members absent, it would be empty with probability 51%; with
four, 7%. The price is 4/3 dishonest drafts in tier 0 on average.

An endorsement was one file and one sync per absent receiver, which a member that crashes every few syncs never
finished. It is now one file, read by ranges and checked by the objects' own hashes. The entry and the sharing get their
own files only once they are decided.

For a backlog, the alternative was to delay the CarryOver by the local clock. That pauses finality, so the windows
count heights instead.

## Wrong guesses

- **Every window should grow with its quorum's time.** For completions, dishonest receivers let `f + 1` dealers finish
  at once and the others after `W`, which bought them eight more seconds and a CarryOver in a directed test. That wait no
  longer grows. With exactly `q` members present, the slowest one's tail counted as well, so the other windows now grow
  only while more participants arrive.
- **A tier costs an endorser nothing, since the proposer has waited as long.** The slowest host is ready last, and then
  sat idle for a tier. A draft that equals the endorser's own now skips its tier.
- **Requests for overdue messages are rare.** On saturated hosts, completions that were only waiting for their download
  counted as missing. Only unannounced or failed ones do now.
- **An oversized dealing proves that its server is dishonest.** A seed delivered a correct peer's late genesis dealing,
  which is larger, into the next ceremony.

## Measurements

Single runs with 400 processes on 24 hosts of four cores. With 133 members absent, every other member's endorsement is
needed, so the handoff ends when the slowest host has done its arithmetic. Those hosts had no idle time, and the
arithmetic threads got 20 to 50% of them. The changes were measured in these groups, not one by one.

| version | scenario | result, per validator |
| --- | --- | --- |
| tickets, no ban, point hints | `regions/no-faults` | 10.9 s; 1.01 core-s; 10.2 MB; peak 63 MiB |
| | `false-accusers` | 19.7 s; 2.37 core-s; 23.0 MB |
| | `regions/paused-with-loss` | 29.0 s; 4.13 core-s; 47.2 MB; peak 96 MiB |
| | `handoff-crash-points`, `regions/forks` | carried over |
| also one file, expected drafts, fewer requests | `handoff-crash-points`, `regions/forks` | carried over |
| also fewer control passes | `regions/dishonest` | 11.4 s; 0.99 core-s; 9.7 MB |
| | `regions/forks` | carried over |
| also repeated drafts, batched proofs, a stricter brake | `regions/dishonest` | 19.1 s; 1.92 core-s; 17.8 MB |
| | `regions/forks` | carried over; peak 100 MiB |

- Control passes looked up every item in a B-tree twelve times a second. In a paced handoff of 92 s, a profile attributed
  about 2 of 6.6 core-s to them. Items are now in a hash map, and passes are rarer while downloads are paced.
- In `handoff-crash-points`, fast hosts went idle after 20 s and were then saturated again. The probable cause is that
  later tiers proposed other drafts, since crashing dealers give members different completions. A later proposer now
  repeats the draft that it has endorsed.
- One multi-scalar multiplication of a proof's 2,900 points took 11.8 to 14.5 ms on a busy machine. In batches of 4, 8
  and 16 proofs it took 8.2 to 8.7, 6.3 to 6.8 and 5.4 to 6.9 ms per proof. Batches have eight.
- The last `regions/dishonest` run downloaded 8 MB more, so dealers must have encrypted to present members. The cause
  is not traced; braked receivers may have missed the window.
- The targets of 0.6 core-s with all present, and 2.8 with 133 absent, were not reached in any run.
- Not tried: one pairing check for a batch of completions. Pairings were about an eighth of the arithmetic with all
  members present.
