# An adversarial review of the 0.2 protocol

A model that wrote none of the protocol read `pelagic-protocol` for ways in which `f` coordinated members break P6, P7
or P8, and then scripted its suspicions in `crates/pelagic-simulator/tests/ceremony_attacks`. This is no audit. Times are virtual,
from one seed each; figures for 400 members are computed, not measured.

## What broke

| attack | dishonest | result | cause | test |
| --- | --- | --- | --- | --- |
| Announce a new completion hash every 200 ms | 2 of 7 | CarryOver | The fallback to other dealers waited for a timeout of the newest hash. | `replaced_completion_hashes_…` |
| Announce a new draft or completion hash every 2 ms | 1 of 4, 2 of 7 | CarryOver | Abandoned requests filled `fetch_window`, so no download started. | `unserved_drafts_…`, `unserved_completions_…` |
| In a refresh, give each member an invalid encryption that R3 lets it skip | 1 of 4 | CarryOver | A proposer whose Activate had fallen apart used its turn for a handoff Open without `q` keys. Endorsers consider one draft per proposer. | `unfinished_refresh_…` |
| Ask for a refresh, then register again without asking | 1 of 7 | a wiped member has no share 16 s later | The request outlived its registration, so every proposer spent its draft on an invalid Open. | `withdrawn_request_…` |
| Announce a correct dealer's completion hash, and never serve it | `f` | the handoff takes 3.1, 6.1 and 10.4 s at 7, 16 and 31 members, against 0.9, 0.9 and 1.4 s | The first announcer was the only holder that the fetcher asked. | `copied_completion_hashes_…` |
| Reveal valid complaints one at a time | 2 of 7 | the first proposal takes 1.42 s against 0.7 s | Each complaint restarted the candidate delay: about 5.5 minutes per dishonest tier at 400 members. | `late_complaints_…` |
| Withhold the endorsements of a refresh until the handoff is due | 1 of 4 | the handoff completes, after the refresh | Both entries restart the wait for registrations, which P8's bound omitted. | `withheld_refresh_endorsements_…` |

Two patterns explain most of these. A timeout or budget was keyed by a hash that a peer chooses, and not by the peer.
And a correct member's single draft could be spent on one that endorsers reject. The seeded behaviors had found none of
them; none of those behaviors announces a stream of new hashes.

## Found by reading, without a test

- A peer that answers first with a valid compact dealing and an invalid expansion masks the holder's answer.
- Completions were verified only while no dealing awaited verification, and a malformed dealing is fetched for ever.
- Repeated acknowledgements count toward the limit of messages that await the disk, so a burst of reminders within one
  fsync can delay a signature until the next block.

## The fixes

Each announcer of a hash gets its own fetch attempts, and only a dealer's first announcement counts toward
`fetch_window`. The choice of `q` completions is fixed when the window closes, and any change to it downloads all. An
Open is built only when its registrations are ready, a withdrawn request for a refresh no longer counts, and the candidate delay
never restarts. A dealing with an invalid expansion is verified from its compact form, and duplicates do not await the
disk. The seven tests of the first six rows fail on the commit before these fixes, and pass with them.

## What held

- **P7 under R3.** At 4 to 7 members, a dishonest proposer names an invalid encryption whose hash exempts as many
  correct endorsers as possible. With the coalition's own, it has exactly `q - 1` endorsements, and the handoff completes.
- **P6 during these attacks.** Each script fails if no height becomes final for 2 s, and none did. Collectors and views
  were only read, not scripted.
- **By reading:** no peer's message was found that causes a panic, or that makes one correct member ban another.
  Oversized bitmaps, torsion components, duplicate encryption keys and forged initial keys in a served committee
  were the candidates.

## Wrong guesses

- The withdrawn request first had no effect. With one registration for everyone, all drafts had one hash, and a cached
  verdict does not spend a proposer's draft. It takes a different registration per member.
- One dealer that replaces hashes, or one complaint at a time, does not stop the members from index `q` on: their own
  completion fills the gap. Both attacks need two dealers for those.
- Downloading completions as they are announced made three failing tests pass without removing a cause: the downloads
  ended before the attack took effect. A longer phase window, and withheld acknowledgements, restore the attacks. The
  table's times are from before both changes.
- The withdrawn request's test first allowed 16 s for the share. A first fix, under which a request could not be
  withdrawn, needed 66 s. The final fix meets the original limit, which is restored.
