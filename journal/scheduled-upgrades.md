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
