/**
 * Recognizes the registrations that a staking contract holds for a former network.
 *
 * After a disaster recovery, `first_height` precedes the outage. The first snapshots then have the
 * former network's keys, whose owners need not deregister, and no stake of the new members.
 */
import { computeFaultBudget, computeFingerprint } from "./election.ts";
import type { PublicIdentity } from "./validator-client.ts";

const MIN_COMMITTEE_SIZE = 4;

export interface RegistrationOrigin {
  readonly id: number;
  readonly identity: PublicIdentity;
  readonly joinHeight: number;
  /** The index of its keys in the genesis, or null. Undefined for a validator or genesis of an earlier build. */
  readonly genesisIndex: number | null | undefined;
}

/**
 * Returns the lowest id that is not a former network's, which may be `Infinity`.
 *
 * If enough other keys for a committee were registered below `firstHeight`, and a quorum of genesis
 * members was not, this network's registrations start once that quorum has registered.
 */
export function findFirstRegistrationId(
  origins: readonly RegistrationOrigin[],
  firstHeight: number,
  memberCount: number,
): number {
  const isEarly = ({ joinHeight }: RegistrationOrigin): boolean => joinHeight < firstHeight;
  const others = origins.filter((origin) => isEarly(origin) && origin.genesisIndex === null);
  const fingerprints = new Set(others.map(({ identity }) => computeFingerprint(identity)));
  if (fingerprints.size < MIN_COMMITTEE_SIZE) return 0;
  const quorum = memberCount - computeFaultBudget(memberCount);
  const genesisIndices = new Set<number>();
  for (const origin of origins.toSorted((left, right) => left.id - right.id)) {
    if (typeof origin.genesisIndex === "number") genesisIndices.add(origin.genesisIndex);
    if (genesisIndices.size === quorum) return isEarly(origin) ? 0 : origin.id;
  }
  return Infinity;
}
