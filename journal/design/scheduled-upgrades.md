# Scheduled upgrades

## Problem

In 0.1, a new wire version needed 400 operators to restart at once.

## Choices

- **The handshake is independent of the wire version.** A plaintext refusal was the alternative, but it informs only the
  dialer and is not authenticated. Now either side of a connection learns the other's version and highest final certificate.
- **An upgrade is pending only if `upgrade_binary --version` prints a higher wire version.** That tests the binary when it
  is configured, and prevents both a loop and a downgrade through a stale configuration. Comparing paths or inodes does neither.
- **A record in the data directory** lets the old binary, which the service manager still starts, switch without opening
  data of a newer format.
- **The rehearsal uses an environment variable and a shell script,** not a second build, so its test costs no build time.

## Measurements

`pelagic devnet --validators 400 --churn 0 --epoch-length 9999 --upgrade-height H`, with the protocol of 0.1, on a 32-core
machine that other work shared. The pause is the time from height H to the next.

| delay of a connection without demand, per disconnected peer | other load | pause |
| --- | --- | --- |
| 0 to 25 ms | not recorded; tests were running | 10.1 s |
| 0 to 25 ms | almost none | 4.5 s |
| 10 to 35 ms | about 70% of the cores | 8.4 s |
| 10 to 35 ms | about 40% of the cores | 6.3 s |

The processors were saturated in the three runs that recorded them. In the second, 267 validators had started 1.1 s after
the first switch, and had recovered after 4.0 s. The longer delay is meant to let recovery precede the mesh; these runs do
not show whether it gains anything.

The pause of 0.2 was a restart of all, and had the same causes (`mass-restart.md`).

## The certificate of a switch

0.2 recorded the switch, but not the certificate behind it. A node that switched on an announced certificate, or lost power
before its history was synced, could make nobody follow, and neither wire version had a quorum.

- **The record holds the certificate.** Inserting it into the history and syncing that also works, but takes two writes in
  order, and puts a height into the history that the protocol has not seen.
- **0.2 performs the next switch without that fix,** so its successor converts no data until it has the certificate. It asks
  peers in a bare handshake with wire version 0, which both releases answer. Running the whole node on the old data was the
  alternative, but then every write would need a guard.
- **Without an answer in 30 s it exits,** having deleted the record, and the service manager starts 0.2 again. Waiting for an
  operator would keep the chain stalled. A test does this with the 0.2.0 binary.

A devnet of 31 validators switched live from 0.2.0 at height 10, and then completed three handoffs. None of them had to ask a peer.

## Mistyped heights

`upgrade-switching-rule.md` extends the rule of this section.

A past height made a node switch alone. Comparing it with the own final height at the start is not enough: a node that is behind
passes the height while it catches up, a mistyped future height arrives later, and the record of the preceding upgrade satisfied
any lower height. So a node switches first only if a quorum announces its height too, and the record names its wire version.

At first one announced certificate sufficed to follow. Every past height has one, so one dishonest peer could isolate a node
with a mistyped height.

| condition for following | result |
| --- | --- |
| `f + 1` upgraded members | Brings back the split above, if fewer have switched. |
| `f + 1` other members that have upgraded or announce the height | Two nodes of one operator share the mistake, and `f` dishonest members isolate both. |
| A quorum that has upgraded or announces the height | A node that missed one handoff waits for good if `f` members are down. |
| The first or the third | Chosen. `q` correct members that are configured always satisfy the third. |
| Also one certificate, after a timeout without peers of the own version | Not built. A partition would enable the attack again. |

Only members of the node's newest committee count; before, every admitted peer did. The cost: a node that missed both the upgrade
and the retirement of most members that it knows cannot tell the truth from the attack, and its operator must start the new
binary. At 400 members that takes at least four handoffs with the maximum churn. In 1,500 seeds, mostly with 4 to 7 members, it
concerned 4 of 1,134 switches.

The seeded search found that a member that has missed the genesis can verify no certificate, and never followed. It now follows
`f + 1` genesis members.

## The pause of 0.3

The same command with H = 30, alone on 32 cores without AVX-512 IFMA. The processors were saturated throughout, so the pause
is work, not a wait. The logs give the seconds at which 267 validators had completed each step. Each row is one run, and equal
configurations differed by up to 0.9 s. The script ran out of time before its runs without any change, so the first row is the
nearest baseline.

| changes | switched | started | recovered | pause |
| --- | --- | --- | --- | --- |
| I | 0.6 | 2.1 | 6.0 | 8.0 |
| P | 0.6 | 2.6 | 6.6 | 8.9* |
| I, P | 0.6 | 2.2 | 5.6 | 7.6 |
| I, P, F | 0.7; 0.5 | 2.6; 2.2 | 5.0; 4.3 | 8.0*; 6.3; 7.1 with a profiler |
| I, P, F, D | 0.7 | 1.5 | 4.9 | 7.7* |
| I, P, F, D, R | 0.6 | 1.5 | 3.8 | 6.4* |
| all but F | 0.5 | 1.8 | 4.2 | 5.8 |
| all but P | 0.5 | 1.8 | 4.0 | 6.1 |
| all | 0.5; 0.5 | 1.9; 1.7 | 3.9; 3.5 | 6.2; 5.3 with a profiler |

In the runs marked *, other tenants of the host delayed the processors.

- **I:** no inventory to all peers after recovery. Each connection already carries one.
- **P:** the poll of the remaining peers waits while replies keep arriving. It came after 2 s, and dialed pairs whose first
  handshake was still queued.
- **F:** the first poll goes to 36% of the peers instead of half, which left about 60,000 of 79,800 pairs connected when a quorum had
  recovered. The code uses 3/8. Its gain is within the noise. With over a ninth of the members absent, a restart of all now needs the second poll.
- **D:** a stored committee's authentication keys are decoded after the start, and its vote keys without the subgroup check.
- **R:** the 160,000 connections of both lanes close with a reset. The first second had 400,000 segments instead of 630,000.
- **K:** the vote keys are decoded at the start. Their low-priority job starved, and the first vote quorum waited for it.

The target of 5 s is missed on this processor. What remains: 1 s to end and execute 400 processes; 0.8 s to start them; 2 s of
handshakes, with the portable X25519 ladder at 18% of the whole profile; and 2 s for the backlog of about 11 heights, which run
concurrently and become final almost together. Certifying the first of them alone would end the pause sooner, but not the
backlog; it was not measured. The guess that the successor's `--version` check mattered was not confirmed by the profile.
