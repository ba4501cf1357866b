# Model-checking the ceremony design

## Problem

The group key cannot be replaced, and three reviews had found holes in drafts of the rules that keep it recoverable.
The simulator samples schedules of the real code, but rarely one in which a member misses exactly the wrong steps of
three ceremonies. A model that had written none of the protocol read `safety`, `dkg` and `reconfiguration`, and
restated their rules for `stateright`. [The manual](../../docs/design-model.md) has the result.

## State space

All figures are for one dishonest and one asynchronous member, and 4 log entries, on a loaded machine.

| version | states | processor time |
| --- | --- | --- |
| Any registration or acknowledgement omitted, any endorsers, keys for any position | unfinished | over 400 s |
| No keys or acknowledgements for decided positions; endorsers chosen only if an asynchronous member has a bundle | 3.7 million | 31 s |
| Only an asynchronous member's registration omitted | 0.95 million | 7 s |

The changes of the second row were not measured separately. The third row hides finding 2 below, so the second remains
as `--omit-any-registration`. A fifth entry multiplies the states by more than 20. A search of 6 entries was stopped
unfinished after 6,500 s of processor time, without a violation.

No exhaustive search has two asynchronous members. One suffices for most of P7: with one faulty member of four,
every correct share is needed, so a loss shows in a single member's disk and the endorsers' bundles. Random paths cover
up to four, and find most counterexamples within a few hundred states.

Modelling votes and views was rejected: `agreement_rules_never_certify_two_forks` and the simulator cover them, and they
would multiply every state here. The P1 invariants are therefore the weakest of the five. Their main content is that a
member that jumps to a certificate's epoch, and then replays that log's refreshes out of order, seals the same sharing.

## Findings

All three were first suspected while reading the code, and then confirmed by the checker, which found no other.

1. **A returning leaver can have no key.** If the roster still has its first initial key, an Open that omits its
   registration names a key that it has erased. With `f` dishonest members, the group key is then lost. A new key that
   was imported before the leaver had retired was erased at once, with the same result. The node now postpones that
   import while it holds a share. Endorsers cannot detect the outdated key.
2. **An absent leaver kept its initial key for ever**, because erasure required a share of the final sharing. That key,
   one inherited key and the dishonest member gave `q` shares of a superseded sharing. A genesis member now erases it.
   A later joiner may have jumped over its whole membership, so its operator must.
3. **Without an inheritable key, P7 depends on timing.** An Open that omits a correct member's registration is delayed,
   not refused, and that member then counts as faulty. This affects the first ceremony after an upgrade from 0.1.

The model lets a member erase before its recovery poll has ended, and finds no violation. So S10 does not depend on
that poll within these bounds.

## Mistakes of the first version

- The first `SingleLineage` counted a handoff as part of the epoch whose log opened it, and failed on a correct path.
- The random search of `stateright` 0.31 records wrong action indices if `next_state` rejects an action, and then panics
  when it rebuilds the path. The model now lists only steps that change something.
- Its breadth-first search did not return a shortest path, even on one thread, so no test asserts a path's length.
- Without `initial-key-renewal`, `Erasure` can fail before `Recoverability`. Each test now searches for one invariant.
- After the fix of finding 2, its remaining counterexample needs three ceremonies. With two asynchronous members, three
  seeds took 88,000, 1.8 million and over 2 million states to find it; with one, 33,000 to 41,000. Its test uses one.

## Restarts, compaction and corrupt files

Version 0.2 passed that model, and yet could certify two blocks at one height and erase a live share. The model had
assumed both defects away: it treated a restart as an absence, so a member never knew less than before, and it had no
votes. It also assumed that every endorser verifies every proof, which R3 does not require.

The ceremony model now has log files, and rebuilds a member's view from them. Votes and the journal are a second model,
since the product of the two state spaces is out of reach. Initial keys are single-use and expire, and the sealed record
of used keys reaches even a leaver that jumped over its membership. That turns findings 1 and 2 from obligations of
operators into rules.

### State space

| agreement on a block, one restarting member, a corrupt file | one view | two views |
| --- | --- | --- |
| Every member learns outcomes and signs at any time | 1.55 million | unfinished after 178 s of processor time |
| No signature beyond a quorum; the first vote is for A; only a restarting member learns outcomes early; no receipts once the second epoch is decided | 44,000 | 3.1 million |

The changes of the second row were not measured separately, and it also has small changes of the rules.

Random paths are poor at restarts, because they spend their restarts in the first steps. They needed 511,000 states for
the erased share of 0.2, and did not find the defect of finding 4 in a million. Letting the asynchronous member be
synchronous for a prefix of the log (`--synchronous-entry-count`) finds each in 12,000 states of a breadth-first search,
and makes two restarts after any log of 8 entries exhaustive.

### Findings

Each was suspected while reading a draft of the rules or of their code, and then confirmed by the checker.

4. **Ending the replay at an unreadable log is not enough.** The start overwrites that file with a valid empty one, and
   the second restart crosses the hole. A hole is a log without its seal.
5. **The decided bound must not refuse receipts.** One member alone learns two final certificates, and the lower one's
   record becomes corrupt. If the dishonest member stops, that height needs its receipt again.
6. **Bundles were still deleted on absence.** After a corrupt Open, the head is below a live ceremony, and the sweep
   deleted its bundles. With 4 members, the only other correct endorser can be the leaver.
7. **A bound needs its outcome.** A start raised the bound from the name of the next log's file, without storing the
   seal. If the sealed log was corrupt, and no other correct member had the seal, the position could be neither fetched
   nor decided again.
8. **A used or expired initial key must stay while the final sharing names it.** An absent joiner's key is inherited
   without limit. Erasing on expiry alone is too late: until then the key decrypts a superseded sharing.

Erasure on evidence and a contiguous replay each keep the live share alone. Only the replay rule also lets the member
find that sharing again.

### Mistakes

- The model first let a log file's name raise the bound on the data of 0.2. The checker answered with finding 7: a
  member that has lost both its lock and the seal is either unsafe or unavailable, so it counts toward `f`.
- The erased share was first sought after a refresh and a CarryOver. The next log's file then names the refreshed
  sharing, which protects it. The counterexample needs a handoff, and so six entries.
