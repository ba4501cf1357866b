# A joiner abstained although it had lost no vote

**Found by** two runs that had seemed unrelated.

- `absence-and-disk-loss.toml` with 13 members: 27 heights changed their views after the return, and took up to 2.1 s. One of the "returning" members is a joiner, which first starts at that time.
- The promise check with 4 members, 60 ms rounds and epochs of 14 heights: 204 of 1,200 heights took over 2 s, up to 5.9 s. The wrong guesses were the pause of "Epochs shorter than a ceremony", and the machine's load.
  Both lags start when a member is killed beside a joiner that had restarted just after its first start. Every height then needs view 2, for four epochs, and finality advances at a third of the chain's rate.
  The same run's CH8 violations were not traced.

**Cause.** [A node without a journal](143-double-vote-after-lost-journal.md) abstains from views 0 and 1 of its window, and every joiner starts without one. If the quorum needs it, each height takes two more views.
That ends after `pipeline_depth` more heights. After a restart it lasts for the whole window, since the journal cannot tell these heights from abandoned reservations.

**Fix.**

- A joiner's start that erases the `first-start.json` of new keys does not abstain. An earlier process would have erased it. A read-only file proves nothing, so that start still abstains.
- Once the head of the log is settled (S15), no earlier process can have voted in an epoch that this head does not seal. Those heights are released, also in the journal. That covers a first process that ended before its recovery.

The recovery and the readiness are unchanged, so neither rule affects P1.

**Result.** In one run each of that scenario, 27 heights changed their views before and none after. The backlog was final after 4.6 and 1.7 s, and the slowest later height took 1,649 and 220 ms.

**Rejected.** Inferring a first start from the floor 0 without other secrets: a wiped member gets that floor back from its list of erased secrets.

**Cost.** An operator who, against the manual, restores a joiner's writable `first-start.json` beside an empty disk can get evidence of a double vote against that member. One more journal write after some starts without a journal.

**A regression.** The first version exempted founders too, and missed that the manual restores that file on [provisioned hosts](restored-host-votes-twice.md).

**Tests.** `first_starts.rs`.
