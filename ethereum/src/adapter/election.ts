/**
 * Computes a roster from sealed state and the ranked candidates, and from nothing else.
 * Every validator's adapter must apply the same rules, so a change here needs a coordinated upgrade.
 */
import type { PublicIdentity } from "./validator-client.ts";

/** The fields that must be unique in a committee. */
export const KEY_FIELDS = ["transport_key", "vote_key", "authentication_key"];

export interface SealedCommittee {
  readonly members: readonly PublicIdentity[];
  /** The members that took no part in the last handoff. */
  readonly absentIndices: readonly number[];
}

export interface Candidate {
  readonly registrationId: number;
  /** It is valid in the roster that follows the sealed committee, and the same for all candidates with its keys. */
  readonly identity: PublicIdentity;
}

export interface Election {
  readonly roster: PublicIdentity[];
  /** The registrations of the joiners that wait because too many members are absent. */
  readonly deferredIds: number[];
  /** The joiners that must be seen to run, because the roster has no margin without them. */
  readonly criticalJoiners: Candidate[];
  /** The registrations that keep an absent member elected. */
  readonly absentIds: number[];
}

export type SkipHandler = (registrationId: number, reason: string) => void;

/**
 * Moves `members` toward the best `targetSize` of `candidates`, which come best first. It removes
 * surplus members first, then replaces members, and then adds seats.
 *
 * A joiner may never run, so joiners and absent members together get at most half of the fault
 * budget, rounded up, and no present member is removed beyond that. A joiner that replaces an absent member is always within that limit. Half of
 * a budget of 1 is all of it, so any other joiner is then critical.
 */
export function computeRoster(
  { members, absentIndices }: SealedCommittee,
  candidates: readonly Candidate[],
  onSkip: SkipHandler,
  targetSize: number = members.length,
): Election {
  const elected = electCandidates(members, candidates, targetSize, onSkip);
  const fingerprints = members.map(computeFingerprint);
  const incumbents = fingerprints.map((fingerprint) => elected.get(fingerprint));
  const roster = members.map((member, index) => {
    const identity = incumbents[index]?.identity ?? member;
    return identity.address === member.address ? member : identity;
  });

  const ranking = candidates.map(({ identity }) => computeFingerprint(identity));
  const getRank = (index: number): number => {
    const rank = ranking.indexOf(fingerprints[index] as string);
    return rank === -1 ? ranking.length : rank;
  };
  const vacantIndices = [...members.keys()]
    .filter((index) => incumbents[index] === undefined)
    .sort((left, right) => getRank(right) - getRank(left));
  const isAbsent = (index: number): boolean => absentIndices.includes(index);
  const [absentVacancies, presentVacancies] = [true, false].map((absence) =>
    vacantIndices.filter((index) => isAbsent(index) === absence),
  ) as [number[], number[]];

  const churnLimit = Math.ceil(members.length / 10);
  const surplusCount = Math.min(Math.max(members.length - targetSize, 0), churnLimit);
  const removedIndices = absentVacancies.splice(0, surplusCount);
  const absentCount = absentIndices.length - removedIndices.length;
  const countSpare = (size: number): number =>
    Math.ceil(computeFaultBudget(size) / 2) - absentCount;
  while (
    removedIndices.length < surplusCount &&
    countSpare(members.length - removedIndices.length - 1) >= 0
  )
    removedIndices.push(presentVacancies.shift() as number);

  const remainingSize = members.length - removedIndices.length;
  const faultBudget = computeFaultBudget(remainingSize);
  const newIndices = Array.from(
    { length: Math.max(targetSize - members.length, 0) },
    (_, offset) => members.length + offset,
  );
  const replaceableIndices = [
    ...absentVacancies,
    ...[...presentVacancies, ...newIndices].slice(0, Math.max(countSpare(remainingSize), 0)),
  ];
  const joiners = [...elected.values()]
    .filter((candidate) => !incumbents.includes(candidate))
    .slice(0, churnLimit - removedIndices.length);
  const deferredIds: number[] = [];
  const criticalJoiners: Candidate[] = [];
  for (const joiner of joiners) {
    const index = replaceableIndices.shift();
    if (index === undefined) {
      deferredIds.push(joiner.registrationId);
      continue;
    }
    roster[index] = joiner.identity;
    if (faultBudget === 1 && !isAbsent(index)) criticalJoiners.push(joiner);
  }
  const absentFingerprints = new Set(
    absentIndices.filter((index) => incumbents[index]).map((index) => fingerprints[index]),
  );
  const absentIds = candidates
    .filter((_, rank) => absentFingerprints.has(ranking[rank]))
    .map(({ registrationId }) => registrationId);
  const remaining = roster.filter((_, index) => !removedIndices.includes(index));
  return { roster: remaining, deferredIds, criticalJoiners, absentIds };
}

export function computeFaultBudget(memberCount: number): number {
  return Math.floor((memberCount - 1) / 3);
}

/**
 * Returns whether two valid rosters also agree in their signed fields, which a sealed committee lacks.
 * `signature`, or that in `initial_key`, covers the other fields.
 */
export function isSameSignedRoster(
  left: readonly PublicIdentity[],
  right: readonly PublicIdentity[],
): boolean {
  const formatKeys = (roster: readonly PublicIdentity[]): string =>
    roster
      .map((member) => normalizeHex(String(member.signature ?? member.initial_key ?? "")))
      .join();
  return isSameRoster(left, right) && formatKeys(left) === formatKeys(right);
}

/** Returns whether two rosters have the same keys and addresses at each index. */
export function isSameRoster(
  left: readonly PublicIdentity[],
  right: readonly PublicIdentity[],
): boolean {
  const formatRoster = (roster: readonly PublicIdentity[]): string =>
    JSON.stringify(roster.map((member) => [computeFingerprint(member), member.address]));
  return formatRoster(left) === formatRoster(right);
}

/**
 * Returns the best candidates that can be in one committee with each other and with `members`, by
 * fingerprint and best first.
 */
function electCandidates(
  members: readonly PublicIdentity[],
  candidates: readonly Candidate[],
  targetSize: number,
  onSkip: SkipHandler,
): Map<string, Candidate> {
  const keyOwners = new Map(
    members.flatMap((member) => listKeys(member).map((key) => [key, computeFingerprint(member)])),
  );
  const elected = new Map<string, Candidate>();
  for (const { registrationId, identity } of candidates) {
    const [keys, fingerprint] = [listKeys(identity), computeFingerprint(identity)];
    if (elected.has(fingerprint)) {
      onSkip(registrationId, "a higher-ranked registration has the same keys");
    } else if (keys.some((key) => (keyOwners.get(key) ?? fingerprint) !== fingerprint)) {
      onSkip(registrationId, "it shares a key with another identity");
    } else if (elected.size < targetSize) {
      for (const key of keys) keyOwners.set(key, fingerprint);
      elected.set(fingerprint, { registrationId, identity });
    }
  }
  return elected;
}

/** The result is equal for two identities exactly if all their keys are. */
export function computeFingerprint(identity: PublicIdentity): string {
  return listKeys(identity).join();
}

function listKeys(identity: PublicIdentity): string[] {
  return KEY_FIELDS.map((field) => `${field}:${normalizeHex(String(identity[field]))}`);
}

/** Validators accept hex in either case, with a prefix and with outer white space. */
export function normalizeHex(hex: string): string {
  return hex.toLowerCase().replace(/0x|[^0-9a-f]/g, "");
}
