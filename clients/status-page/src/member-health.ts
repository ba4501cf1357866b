/** Combines the server's member list with the verified signer bitmaps. */
import type { FinalCertificate } from "pelagic-client";
import type { Member, MemberList, Status } from "./api.ts";
import { WINDOW_SIZE } from "./chain-follower.ts";
import { formatInteger } from "./format.ts";

const MIN_PARTICIPATION = 0.5;
/** For how long a vote outweighs a failed probe, unless two rounds are longer. */
const MIN_VOTE_LIFETIME_MS = 10_000;

/** A bitmap has only the first quorum of votes, so it lacks a distant member as it does a stopped one. */
export const ABSENCE_FROM_BITMAPS = `In none of ${WINDOW_SIZE} certificates`;

/** A server that does not follow the committee has `unobserved` members, and can blame none. */
export type ChainView = "genesis" | "live" | "stalled" | "unobserved";

export interface MemberHealth {
  readonly index: number;
  readonly member: Member;
  readonly lastVoteHeight: number | undefined;
  /** The server's figure or, from a server that measures none, its fraction of recent bitmaps. */
  readonly participation: number | undefined;
  /** Why the member is not signing, if it is not, or else `ABSENCE_FROM_BITMAPS`. */
  readonly fault: string | undefined;
}

/** `certificates` are consecutive, newest first. */
export function assessMembers(
  { epoch, members }: MemberList,
  certificates: readonly FinalCertificate[],
  chainView: ChainView,
  status: Partial<Status> = {},
): MemberHealth[] {
  // An index names another member in another epoch.
  const bitmaps = certificates
    .filter((certificate) => Number(certificate.epoch) === epoch)
    .map(({ height, signers }) => ({ height: Number(height), signers: new Set(signers) }));
  const finalHeight = Number(certificates[0]?.height ?? 0);
  // Only the collectors of a height receive all its votes.
  const { collector_indices: collectors, member_index: ownIndex } = status;
  const isCollector =
    !collectors || collectors.length === members.length || collectors.includes(ownIndex ?? -1);
  const hasPendingVotes =
    chainView === "stalled" &&
    isCollector &&
    members.some(({ last_vote_height }) => (last_vote_height ?? 0) > finalHeight);
  const roundIntervalMs = status.round_interval_ms ?? 0;
  const voteLifetimeMs = Math.max(MIN_VOTE_LIFETIME_MS, 2 * roundIntervalMs);

  const findFault = (member: Member, lastVoteHeight: number): string | undefined => {
    if (chainView === "unobserved") return undefined;
    // A member that only this server cannot reach still appears in some bitmaps, though not in each.
    const hasRecentVote = lastVoteHeight > Math.max(finalHeight - WINDOW_SIZE, -1);
    const voteAgeMs = (status.final_age_ms ?? 0) + (finalHeight - lastVoteHeight) * roundIntervalMs;
    const isSigning = hasRecentVote && (member.reachable !== false || voteAgeMs < voteLifetimeMs);
    if (chainView === "live" && isSigning && member.has_share !== false) return undefined;
    if (member.reachable === false) return "Unreachable";
    if (chainView === "genesis") return undefined;
    if (member.has_share === false) return "No share";
    if (hasPendingVotes && lastVoteHeight <= finalHeight)
      return `No vote for ${formatInteger(finalHeight + 1)}`;
    // A distant member is in few bitmaps, and its votes reach this server only now and then.
    if ((member.participation ?? 0) >= MIN_PARTICIPATION) return undefined;
    const isAbsent = bitmaps.length === WINDOW_SIZE && !hasRecentVote;
    if (!isAbsent) return undefined;
    return member.participation == null
      ? ABSENCE_FROM_BITMAPS
      : `Absent for ${WINDOW_SIZE}+ heights`;
  };

  return members.map((member, index) => {
    const signed = bitmaps.filter(({ signers }) => signers.has(index));
    const lastVoteHeight = Math.max(member.last_vote_height ?? -1, signed[0]?.height ?? -1);
    const usesBitmaps = member.participation === undefined && bitmaps.length === WINDOW_SIZE;
    return {
      index,
      member,
      lastVoteHeight: lastVoteHeight < 0 ? undefined : lastVoteHeight,
      participation: usesBitmaps
        ? signed.length / WINDOW_SIZE
        : (member.participation ?? undefined),
      fault: findFault(member, lastVoteHeight),
    };
  });
}
