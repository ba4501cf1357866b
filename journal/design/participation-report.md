# A participation report that a chain can pay on

**Problem.** A model that tried the product as an operator could not reward members. Identical healthy members were in 65 to 79% of the bitmaps, and
distant ones in none. The `participation` of `/v1/members` is one node's unsigned view of 16 heights.

The targets: a distant honest member scores at least 99%; `f` members can neither lower that nor raise an absent member's score; no packet or delay per height.

## Who decides a score

Each height has witnesses that rotate over all members and get every vote or `LateVote`. So each member already has an unbiased sample of all others.
These options were argued. Only the last was built.

| option | result |
| --- | --- |
| Count the bitmaps | Rejected: it pays for being near the leader, and a dishonest leader chooses the bitmap. |
| Put the late voters of height `h` into a later certificate | Rejected: the certificate's bytes are fixed, and one collector would decide. |
| Sum the witnesses' counts | Rejected: `f` liars move a score by a third, in either direction. |
| Each member signs if the proposed scores are near its own | Rejected: a dishonest member that votes only to some witnesses makes every proposal fail somewhere, and so blocks every report. |
| Unsigned tallies from all to all; sign if `f + 1` are on each side of each score | Rejected: `n²` messages, and a liar that tells the proposer and the reviewers different things blocks it unless `n > 4f`. |
| A random jury of witnesses | Rejected: against a third, a failure probability of 10⁻⁶ needs about 200 of them, and the bound is then only probable. |
| **Signed tallies travel with the proposal; the score is their median** | Chosen. The check is a pure function of the proposal, so any member of the next committee can make it, also with a new disk. |

## Both bounds

Of `2f + 1` or more tallies, `f + 1` are at or above the median and `f + 1` at or below it. So it lies between two honest tallies. A test enumerates every order of up to
10 tallies, and shows that `2f` do not suffice. The rule has no state, so it has no model in `pelagic-model`. The simulator checks it at each signature.

- **No raising.** An honest witness counts only a bitmap, or a message on the member's own authenticated channel before the deadline. An absent or late member has 0 in every honest tally.
- **No lowering.** The vote goes straight to the witness, so no collector can drop it. A collector can only make an outcome overtake the block, which `LateVote` covers, or delay an outcome until its timeout, which is within the deadline.
  Dishonest members that withhold votes leave `q`, so the sample stays.
- **A witness that was down** has no samples of that time, so it lowers nobody. It could overweight its few hours, so it abstains below half of the epoch. The counts are stored 16 times per epoch;
  otherwise one rolling restart would leave an epoch no witness.
- **Leavers** are witnesses too: with `f` silent members, the stayers alone are fewer than `2f + 1`. Their successors drop them at the first height, so they push their tallies as guests.
  That is why a tally closes with the epoch's last height, and does not wait for the last deadlines.
- **A carry-over** needs no rule. The report names the `committee_root` of the epoch's certificates, and is signed under whatever sharing is live.

The lower bound is the *worst* honest tally, since a dishonest proposer picks `f` zeros and `f + 1` honest ones. [Reviewers now prevent that choice](complete-tallies.md), but no rule does better without synchrony: the same set arises if
the member was absent, `f` liars praise it and `f` honest witnesses are slow. A wrong first guess was that this is harmless. With 1,000 members and 43,200 heights a tally has 43 samples,
so one lost vote in the whole epoch would let that proposer publish 98%. A tally therefore ignores up to three misses, one per 20 samples. At a miss rate of 0.1%, some honest tally of a given member then
falls below 100 with a probability of 0.9% (Poisson, 667 witnesses). The price is that short absences do not show. Adding the ignored samples as votes would have given an absent member 5%, so they leave the denominator instead.

A modified validator can send `LateVote` or copy votes without a chain node, and can do so only for `f + 1` witnesses. No protocol can see whether a block was validated.

Writing this argument found a fault in the old sampling. It kept 256 heights and dropped the lowest, so with short rounds one member's votes for later heights could evict or restart the current samples.

## One object, one signature

| option | result |
| --- | --- |
| A second object with its own proposer, copier, files, export and pruning | Rejected: a second copy of the seals' machinery. |
| A report with its own signature, appended to the seal | Rejected: a server could strip it, and the copy would look complete. |
| The scores inside the manifest | Rejected: a contract would hash up to 8 KB of chunk hashes, under the seals' domain tag. |
| **The report contains the manifest's digest, and its signature is the seal's** | Chosen. The copier, the archive, the export and the relay needed no change. A contract verifies one for 122,630 gas, or 123,698 with 1,000 members, without calldata. |

A dishonest first proposer could then suppress the report by sealing without it. So a witness refuses such a seal for an epoch's duration, at most an hour. With turns of 2 s, the first 22 ranks get their turn in an hour.

Exactly one report per epoch would need agreement, and so an entry in the control log, on which handoffs and erasure wait. A chain has agreement already: it takes the first report that a block includes.

## Cost

Per height, one counter, and at a witness `n` more. Per epoch, a request and an answer of `n + 60` bytes per member, and `n` signature checks per member on the arithmetic thread.
The tallies of 1,000 members are 1,054 KB, which deflate shrinks to under 70 KB if the witnesses agree. Random ones still fit into a message. The proposer sends them at its background rate.

## Measured

In the simulator, 10 members on eight sites, 3 of them dishonest, with two witnesses per height and no ignored misses. Each of nine behaviors (false tallies, six kinds of collector, silence, withheld votes) ran with
500 ms rounds and one member 600 ms late; with 50 ms rounds and that member; and with 50 ms rounds and 1% loss. In all 27 runs, every honest member had 100 in the report, and in every honest tally that was sent.

On a devnet of 7 with one leaver per epoch, all five reports had 7 witnesses and every score was 100, with 500 ms and 100 ms rounds. No report of a large committee has been measured.

Each of these mutations fails a test: unverified tallies, the minimum for the median, no refusal of a seal without a report, no stored counts, no abstention, no `LateVote`, no tally from a leaver,
and the eviction of open samples. The leaver's test first passed without its message, because the first proposer can still reach a leaver for one round.

## A hidden absence

A tester found by reading that a witness omitted each height with fewer than `q` votes. In the simulator, three of ten members that vote only to each other raised a fourth's score from 75 to 100.
The threshold is now half of the members, and `withheld_votes_do_not_raise_the_score_of_a_partly_absent_member` passes. `f + 1` would let `f` members make one honest witness's outage count.
With half, that witness must still hear a sixth of the honest members.

Half alone was a regression. Members skip the witnesses while finality lags, and do not all resume at one height. With nine bursts of 30 blocks in an epoch, an honest member of ten scored 94, against 100 with `q`.
So a sample that was open within one vote timeout of the witness's own lag still needs `q`. Then the lowest score was 100 in 32 runs: eight seeds each of 4, 7, 10 and 16 members. `backlogs_lower_no_score` fails without that.
That failed when only some members lagged, and [a `LateVote` for each skipped witness](../bugs/142-false-or-lost-scores.md) has replaced it.

**What no rule can prevent.** If `f` members and the absent one are all needed for the quorum, the `f` can stop the chain for the whole absence. No height then lacks that member's vote, so no score of heights can show it.
