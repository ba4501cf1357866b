# An independent attempt to block a handoff

A model that wrote none of the ceremony code checked the dealing format, and then tried to force a CarryOver. This is no
security audit. **It forced one.** Rule K10 is the fix. The same reader wrote it, so K10 has had no independent review.

## The format, from the docs alone

A throwaway Python program followed `docs/dealings.md`, before any code was read. It agreed with `vectors/dealings.json` on
its first run: 13 hint cases, 18 dealings of format 2, 16 derived or encrypted sub-shares, 24 complaints, and the hints of
3 encryptions. It also decoded 2,000 random groups, and accepted a hint with random signs only if all four were right.
It did not check the encryptions' equations.

One correction: `docs/verifiable-encryption.md` describes format 2, and did not say that its 25 vectors have format 1.

## The schedules

They are in `tests/audit/equivocation.rs` of the simulator. The coalition has the `f` lowest indices, so every first draft
names all of it. It never votes or endorses. Its completions encrypt to `f` correct members.

| schedule | what the coalition does |
| --- | --- |
| Absent | Nothing. This is the baseline. |
| Consistent | Registers, deals and completes, but acknowledges nothing. |
| Cheating | Gives each member another invalid dealing, so each draft has other complaints. |
| Withholding | Announces one completion to all, and serves it to one member. |
| Equivocating | Gives each member another valid completion, and confirms to each its own. A new signature suffices. |
| Proposing | Also proposes three drafts per member, with new completions and one that nobody serves. Before K10: two. |
| Mixed | Proposes; a third each equivocate, withhold and serve nothing; acknowledges only some dealings. |

The runs used the model arithmetic and unlimited links. Times are virtual, from the start of the lead. Bytes are the
ceremony's downloads, and jobs its arithmetic jobs, per correct member. `print_handoff_costs` prints them.

## Finding 1: equivocating dealers force a CarryOver (P8)

Each correct draft names `f` completions that only its proposer holds. If downloading those takes longer than the tiers,
all `q` correct members propose, and B4 gives each an equal share. No draft is complete before nearly all `q * f`
completions have arrived: 6 GB at 400 members, computed. Earlier tests equivocated with completions without an encryption,
or with so few members that the first draft arrived in time.

With `W` = 10 s and 200 s until the CarryOver, which was P8's bound for 100 members; seed 1:

| members, schedule | before | with K10 |
| --- | --- | --- |
| 49, Equivocating | 44 s, 2.5 MB | |
| 49, Proposing | 190 s, 27 MB | 67 s, 3.9 MB |
| 61, Proposing | 197 s, 48 MB | |
| 76, Equivocating | 197 s, 58 MB | 111 s, 6.8 MB |
| 100, Equivocating | **CarryOver**, 71 MB | 145 s, 10.7 MB |

The last row is from after the fix of the download rate in ba0eade; the CarryOver occurred before it too. With `W` = 120 s
and 31 members, Absent cost 0.63 MB, Consistent 0.66, Equivocating 0.94 and Proposing 8.5, which K10 reduced to 2.4.

| option | verdict |
| --- | --- |
| Give better-ranked drafts a larger share, or admit drafts one at a time | Not built. One proposer remains the first source of `f` completions for everyone. By estimate, unserved items then starve the retries that spread them. |
| Avoid the dealers on which drafts disagree | Not built. A draft names only `q` dealers, so the coalition can reveal a few per replacement. |
| K10: ask every member for its list of all dealers' completions, and name only those that `q` list | Chosen. It needs a third draft, because a skipped proof can spend the first. |

K10's own downloads must not queue behind the drafts' items, so those got separate charges. Neither part helps alone. In
the regression test, with 16 members, the bytes relative to Absent were:

| neither | K10 only | separate charges only | both |
| --- | --- | --- | --- |
| 6.1 | 5.8 | 6.1 | 2.4 |

**A wrong first version.** It still sorted first attempts before retries, so a draft's item preceded the retry of a list or
an announced completion. Seed 1 hid that. Seeds 2 and 3 of the scaled Proposing below took 1,311 and 1,301 s of 1,680, and
8.7 MB. The tables above are from that version.

## Finding 2: early registration had voided K1's delay

The delay of an Open that omits registrations ran from the quorum of registrations, which now precedes the lead by `2 W`.
So a dishonest proposer of rank 0 could at once make `f` correct receivers keep their old keys. The delay now also lasts
`W` from when the Open is due. `open_that_omits_an_early_registration_loses_to_a_correct_one` fails without that.

## The cost that a coalition can force

The target is at most 3 times the cost with `f` absent, as a mean over seeds. Every run below ended in a handoff. Absent is
seed 1. Processor time is computed with the simulator's model of 70 ns per byte and 300 µs per job.

A small committee downloads at the minimum rate of 64 kB/s, which is fast for its ceremony. So the *scaled* runs divide the
limits of B2 and B6 by 41, in a copy. The ceremony then takes as long as at 400 members.

| setting | schedule | seeds | time, s | MB | jobs |
| --- | --- | --- | --- | --- | --- |
| 100 members, `W` = 10 s, 200 s | Absent | 1 | 64 | 4.03 | 117 |
| | Proposing | 1, 2, 3 | 151, 152, 152 | 11.6, 12.0, 11.9 | 257, 265, 263 |
| 49, scaled, `W` = 120 s, 1,680 s | Absent | 1 | 164 | 1.25 | 103 |
| | Consistent, first version | 1 | 293 | 1.90 | 179 |
| | Cheating, first version | 1 | 343 | 1.63 | 207 |
| | Equivocating, first version | 1 | 495 | 3.42 | 197 |
| | Withholding | 1, 2 | 386, 387 | 1.79, 1.78 | 171, 168 |
| | Mixed | 1, 2 | 394, 509 | 2.40, 3.18 | 180, 206 |
| | Proposing | 2, 3, 4 | 562, 743, 511 | 3.88, 5.21, 3.52 | 208, 243, 199 |

| Proposing over Absent | bytes | jobs | processor time |
| --- | --- | --- | --- |
| 100 members | 2.9 | 2.2 | 2.9 |
| 49, scaled | **3.4** | 2.1 | 3.0 |

**The target is missed with production timing,** and these are lower bounds. A coalition can fill the planned rate for as
long as a ceremony lasts. The model also does not charge for the skipped proofs that a stalled proposer verifies.

## Changed fault tests since 8bdcc21

| change | verdict |
| --- | --- |
| `audit/handoffs.rs`: the coalition registers two heights earlier | As strict, by reading. It still registers with the correct members. |
| The superseded refresh, R4's bound on differing items, the directed overload tests | Stricter, by reading. |
| `overload` seeds: ceremonies at every utilization, a second drain, and P6 afterward | Stricter than 8bdcc21. |
| That P6 check later gave each link 0.5 Mbit/s per member of its host, instead of 0.5 Mbit/s | **Weaker.** With the first value, seeds 93 and 122 of 200 fail: 74 of 4,218 and of 1,193 heights exceed 2 s. Both pass with the second. |
| K10: R4's checker and its unit test allow three drafts per proposer, instead of two | Weaker, with the rule. |

## Open, by reading

- Nothing here ran with 400 members.
- A correct dealer that restarts after completing has two completions. With exactly `q` correct members and equivocating
  dealers, K10 may then find no `q` confirmed ones, and the first drafts remain.
- A control pass looks up every name of every admitted draft. That dominated these runs' own time, and is on the protocol
  thread: about 100,000 names per pass at 400 members under this attack.
- Not scripted: different registrations for each member, which make every Open draft distinct; invalid skipped proofs
  together with equivocation; floods of requests.
