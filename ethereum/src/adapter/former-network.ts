/**
 * Recognizes the registrations that a staking contract holds for a former network.
 *
 * After a disaster recovery, `first_height` precedes the outage. The first snapshots then have the
 * former network's keys, whose owners need not deregister, and no stake of the new members.
 */
import { computeFaultBudget } from "./election.ts";

export interface RegistrationOrigin {
  readonly id: number;
  readonly joinHeight: number;
  /** The index of its keys in the genesis, or null. Validators of earlier builds do not report it. */
  readonly genesisIndex: number | null | undefined;
}

/**
 * Returns the lowest id that is not a former network's, which may be `Infinity`.
 *
 * If other keys were registered below `firstHeight`, and `f + 1` genesis members were not, this
 * network's registrations start once `f + 1` have registered.
 */
export function findFirstRegistrationId(
  origins: readonly RegistrationOrigin[],
  firstHeight: number,
  memberCount: number,
): number {
  const isEarly = ({ joinHeight }: RegistrationOrigin): boolean => joinHeight < firstHeight;
  if (!origins.some((origin) => isEarly(origin) && origin.genesisIndex === null)) return 0;
  const genesisIndices = new Set<number>();
  for (const origin of origins.toSorted((left, right) => left.id - right.id)) {
    if (typeof origin.genesisIndex === "number") genesisIndices.add(origin.genesisIndex);
    if (genesisIndices.size > computeFaultBudget(memberCount))
      return isEarly(origin) ? 0 : origin.id;
  }
  return Infinity;
}
