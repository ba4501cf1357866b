/** Tells an operator's replacement of a roster from a rollback of the validator's disk. */
import { isSameSignedRoster } from "./election.ts";
import type { HeldRoster, PublicIdentity } from "./validator-client.ts";

/** The rosters that the validator has held for one epoch. */
export class RosterHistory {
  /** Oldest first, without repetitions. */
  #rosters: HeldRoster[] = [];

  /**
   * Records `held` as the newest roster, and returns true. Returns false instead if it is `computed`
   * or an earlier roster, and another roster had replaced that revision.
   */
  recordRoster(held: HeldRoster, computed: readonly PublicIdentity[]): boolean {
    const isHeld = (members: readonly PublicIdentity[]): boolean =>
      isSameSignedRoster(members, held.members);
    const others = this.#rosters.filter(({ members }) => !isHeld(members));
    const newest = this.#rosters.at(-1);
    const isKnown = isHeld(computed) || others.length < this.#rosters.length;
    const isOlder = (held.revision ?? Infinity) < (newest?.revision ?? 0);
    if (newest && !isHeld(newest.members) && isKnown && isOlder) return false;
    this.#rosters = [...others, held];
    return true;
  }

  /** Returns the newest roster, unless that is `computed`. */
  getCorrection(computed: readonly PublicIdentity[]): PublicIdentity[] | undefined {
    const newest = this.#rosters.at(-1)?.members;
    return newest && !isSameSignedRoster(newest, computed) ? newest : undefined;
  }
}
