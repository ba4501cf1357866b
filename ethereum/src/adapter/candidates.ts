/** Selects the registrations that can be in the roster of an epoch. */
import {
  type Candidate,
  computeFingerprint,
  getSequence,
  normalizeHex,
  type SkipHandler,
} from "./election.ts";
import type { Registration } from "./staking.ts";
import type { PublicIdentity, ValidatorClient } from "./validator-client.ts";

/** The operators' agreement to ignore a registration in the rosters from `firstEpoch` on. */
export interface Exclusion {
  readonly registrationId: number;
  readonly firstEpoch: number;
}

export interface ValidRegistration extends Omit<Registration, "identityText"> {
  readonly identity: PublicIdentity;
}

/** Throws if the validator gives no verdict, since a guess would make this roster differ. */
export async function selectCandidates(
  validator: ValidatorClient,
  epoch: number,
  registrations: readonly Registration[],
  exclusions: readonly Exclusion[],
  onSkip: SkipHandler,
): Promise<Candidate[]> {
  const valid: ValidRegistration[] = [];
  for (const registration of registrations) {
    const { id, hasEnded, identityText } = registration;
    const identity = parseObject(identityText);
    let reason = "the identity is not a JSON object";
    if (identity && (!hasEnded || identity.staker)) {
      const verdict = await validator.checkCandidate(epoch, identity);
      if (verdict.valid) {
        valid.push({ ...registration, identity });
        continue;
      }
      reason = `${verdict.code}: ${verdict.message}`;
    }
    if (!hasEnded) onSkip(id, reason);
  }
  const excludedIds = exclusions.flatMap((entry) =>
    entry.firstEpoch <= epoch ? entry.registrationId : [],
  );
  return filterRegistrations(valid, excludedIds, onSkip);
}

/** Returns the current registrations that are neither excluded nor copies by another account. */
export function filterRegistrations(
  registrations: readonly ValidRegistration[],
  excludedIds: readonly number[],
  onSkip: SkipHandler,
): Candidate[] {
  const stakers = findStakers(registrations);
  const candidates: Candidate[] = [];
  for (const { id, owner, identity } of registrations.filter(({ hasEnded }) => !hasEnded)) {
    const otherStaker = [identity.staker, stakers.get(computeFingerprint(identity))].find(
      (staker) => staker && !isSameAccount(staker, owner),
    );
    if (excludedIds.includes(id)) onSkip(id, "--exclude-registration names it");
    else if (otherStaker)
      onSkip(id, `wrong_staker: its owner is ${owner}, expected ${otherStaker}`);
    else candidates.push({ registrationId: id, identity });
  }
  return candidates;
}

/**
 * Returns, by fingerprint, the staker of the newest identity that this staker has itself registered.
 * A member's identity is also valid without its signed fields, so each copy need not name one.
 */
function findStakers(registrations: readonly ValidRegistration[]): Map<string, string> {
  return new Map(
    registrations
      .filter(({ identity: { staker }, owner }) => staker && isSameAccount(staker, owner))
      .sort((left, right) => getSequence(left.identity) - getSequence(right.identity))
      .map(({ identity, owner }) => [computeFingerprint(identity), owner]),
  );
}

function isSameAccount(left: string, right: string): boolean {
  return normalizeHex(left) === normalizeHex(right);
}

function parseObject(text: string): PublicIdentity | undefined {
  try {
    // `trim` also removes a byte order mark.
    return text.trim().startsWith("{") ? JSON.parse(text.trim()) : undefined;
  } catch {
    return undefined;
  }
}
