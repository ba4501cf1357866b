/** Tells an operator's replacement of a roster from a rollback of the validator's disk. */
import { isSameSignedRoster } from "./election.ts";
import type { HeldRoster, PublicIdentity } from "./validator-client.ts";

/** Follows the rosters that the validator holds for one epoch. */
export class RosterHistory {
  #newest: HeldRoster | undefined;

  /** Records `held` as the newest roster, or returns false if another had replaced that revision. */
  recordRoster(held: HeldRoster): boolean {
    const newest = this.#newest;
    const isOlder = (held.revision ?? Infinity) < (newest?.revision ?? 0);
    if (newest && isOlder && !isSameSignedRoster(newest.members, held.members)) return false;
    this.#newest = held;
    return true;
  }

  /** Returns the newest roster, unless that is `computed`. */
  getCorrection(computed: readonly PublicIdentity[]): PublicIdentity[] | undefined {
    const newest = this.#newest?.members;
    return newest && !isSameSignedRoster(newest, computed) ? newest : undefined;
  }
}
