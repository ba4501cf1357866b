/**
 * Decides which registrations count in an election. It has no I/O.
 *
 * A *claim* is a registration, current or ended, whose identity is bound to this chain and names its
 * owner as the staker. Of the claims on one set of keys, the highest sequence rules.
 */
import { type Candidate, computeFingerprint, normalizeHex, type SkipHandler } from "./election.ts";
import type { PublicIdentity, Verdict } from "./validator-client.ts";

/** From this version on, every member has had a bound identity since the genesis. */
const BOUND_GENESIS_VERSION = 3;

/** The operators' agreement to ignore a registration in the rosters from `firstEpoch` on. */
export interface Exclusion {
  readonly registrationId: number;
  readonly firstEpoch: number;
}

export interface ParsedRegistration {
  readonly id: number;
  readonly owner: string;
  readonly identity: PublicIdentity;
  readonly fingerprint: string;
}

export interface CheckedRegistration extends ParsedRegistration {
  readonly verdict: Verdict;
}

/** What the registrations of one set of keys say about its staker. */
export interface Ownership {
  readonly claim?: ParsedRegistration & { readonly sequence: number };
  /** Whether an account has registered an unbound identity that names it. */
  readonly hasUnboundStaker?: boolean;
}

export interface SelectionContext {
  readonly genesisVersion: number;
  /** The sealed committee of the preceding epoch. */
  readonly members: readonly PublicIdentity[];
  readonly excludedIds: readonly number[];
  /** By fingerprint. It covers every current registration. */
  readonly ownerships: ReadonlyMap<string, Ownership>;
}

export function isSelfStaked({ identity: { staker }, owner }: ParsedRegistration): boolean {
  return typeof staker === "string" && isSameAccount(staker, owner);
}

/** Returns `ownership` with `registration` taken into account. Their order does not matter. */
export function updateOwnership(
  ownership: Ownership,
  registration: CheckedRegistration,
): Ownership {
  const { verdict, id } = registration;
  if (!isSelfStaked(registration) || !isAuthentic(verdict)) return ownership;
  if (!verdict.binding) return { ...ownership, hasUnboundStaker: true };
  const [{ claim }, { sequence }] = [ownership, verdict.binding];
  const isHigher =
    !claim || sequence > claim.sequence || (sequence === claim.sequence && id < claim.id);
  return isHigher ? { ...ownership, claim: { ...registration, sequence } } : ownership;
}

/** Returns those of the `current` registrations that count, in their order. */
export function selectCandidates(
  current: readonly CheckedRegistration[],
  context: SelectionContext,
  onSkip: SkipHandler,
): Candidate[] {
  const members = new Map(context.members.map((member) => [computeFingerprint(member), member]));
  return current.flatMap((registration) => {
    const result = resolveIdentity(registration, members.get(registration.fingerprint), context);
    if (typeof result !== "string") return { registrationId: registration.id, identity: result };
    onSkip(registration.id, result);
    return [];
  });
}

/** Returns the identity that `registration` stands for, or why it does not count. */
function resolveIdentity(
  registration: CheckedRegistration,
  member: PublicIdentity | undefined,
  { genesisVersion, excludedIds, ownerships }: SelectionContext,
): PublicIdentity | string {
  const { id, owner, identity, fingerprint, verdict } = registration;
  const { claim, hasUnboundStaker } = ownerships.get(fingerprint) ?? {};
  if (excludedIds.includes(id)) return "--exclude-registration names it";
  // An unbound identity seats nobody. It adds stake to a member, also after that has moved.
  if (!verdict.valid && !(member && isAuthentic(verdict)))
    return `${verdict.code}: ${verdict.message}`;
  const expectedOwner = claim?.owner ?? identity.staker;
  if (expectedOwner && !isSameAccount(expectedOwner, owner))
    return `wrong_staker: its owner is ${owner}, expected ${expectedOwner}`;
  if (claim) return claim.identity;
  if (member === undefined || genesisVersion >= BOUND_GENESIS_VERSION)
    return "no_staker: its keys have no registered identity that names this chain and a staker";
  if (hasUnboundStaker && !identity.staker)
    return "wrong_staker: it names no staker, unlike another registration of its keys";
  return member;
}

/** Returns whether the keys' owner has signed every signed field, and for no other chain. */
export function isAuthentic(verdict: Verdict): boolean {
  return verdict.valid || verdict.code === "unbound";
}

function isSameAccount(left: string, right: string): boolean {
  return normalizeHex(left) === normalizeHex(right);
}
