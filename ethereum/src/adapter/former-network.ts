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
  /** The index of its keys in the genesis, or null. Undefined for a validator of an earlier build. */
  readonly genesisIndex: number | null | undefined;
  readonly genesisVersion: number | undefined;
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
  // A released chain must keep admitting joiners, although its genesis members may never stake.
  if (origins[0]?.genesisVersion === 1) return 0;
  const isEarly = ({ joinHeight }: RegistrationOrigin): boolean => joinHeight < firstHeight;
  const others = origins.filter((origin) => isEarly(origin) && origin.genesisIndex === null);
  const fingerprints = new Set(others.map(({ identity }) => computeFingerprint(identity)));
  if (fingerprints.size < MIN_COMMITTEE_SIZE) return 0;
  const origin = findQuorumOrigin(origins, memberCount);
  return origin && isEarly(origin) ? 0 : (origin?.id ?? Infinity);
}

/**
 * Returns the fingerprints of keys that the contract cannot have elected for a former network: they
 * were first registered after a quorum of genesis members, and not below `firstHeight`.
 */
export function findNewFingerprints(
  origins: readonly RegistrationOrigin[],
  firstHeight: number,
  memberCount: number,
): Set<string> {
  const quorumId = findQuorumOrigin(origins, memberCount)?.id ?? Infinity;
  const fingerprints = new Set(origins.map(({ identity }) => computeFingerprint(identity)));
  for (const { id, identity, joinHeight } of origins) {
    if (id <= quorumId || joinHeight < firstHeight)
      fingerprints.delete(computeFingerprint(identity));
  }
  return fingerprints;
}

/** Returns the registration that completes a quorum of genesis members. */
function findQuorumOrigin(
  origins: readonly RegistrationOrigin[],
  memberCount: number,
): RegistrationOrigin | undefined {
  const quorum = memberCount - computeFaultBudget(memberCount);
  const genesisIndices = new Set<number>();
  for (const origin of origins.toSorted((left, right) => left.id - right.id)) {
    if (typeof origin.genesisIndex === "number") genesisIndices.add(origin.genesisIndex);
    if (genesisIndices.size === quorum) return origin;
  }
  return undefined;
}
