/** Decides whether the page's figures are current, and if not, why. */
import { computeQuorum, type FinalCertificate, type TrustAnchor } from "pelagic-client";
import type { AnchorChange } from "./anchor-pin.ts";
import type { Problem, Status } from "./api.ts";
import { formatDuration, formatInteger, formatSentence } from "./format.ts";
import type { ChainView } from "./member-health.ts";
import type { Age } from "./status-monitor.ts";

const MIN_STALL_THRESHOLD_MS = 5000;
const SERVER_FAULT_ADVICE = "The chain may still be live: check another server.";

type Heading = readonly [code: string, badge: string, title: string];

/** Why this server does not follow the chain, with a badge and a title. It cannot speak for the chain. */
const SERVER_FAULTS: readonly Heading[] = [
  ["retired", "Retired", "This validator has retired"],
  ["stopping", "Stopping", "This validator is stopping"],
  ["unresponsive", "Unresponsive", "This validator is unresponsive"],
  ["disk_stalled", "Disk stalled", "This validator's disk has stalled"],
  ["wrong_anchor", "Wrong anchor", "This validator has the wrong trust anchor"],
  ["wrong_wire_version", "Wrong version", "This validator has the wrong wire version"],
  ["upstreams_lost", "Cut off", "This relay is cut off from the chain"],
  ["peers_lost", "Cut off", "This validator reaches no other member"],
  ["partitioned", "Cut off", "This validator is cut off from most members"],
  ["catching_up", "Catching up", "This server is catching up"],
  ["behind", "Behind", "This server is behind the chain"],
];

/** Why the final height is old. Both lists are in order of precedence. */
const CHAIN_FAULTS: readonly Heading[] = [
  ["no_quorum", "Stalled", "Finality has stalled: no quorum"],
  ["chain_diverged", "Stalled", "Finality has stalled: the chain node has diverged"],
  ["no_blocks", "Stalled", "Finality has stalled: no blocks"],
  ["stalled", "Stalled", "Finality has stalled"],
  ["slow_finality", "Slow", "Finality advances more slowly than the chain"],
];

const ADVICE = new Map([
  ["no_quorum", "Restore the members listed below, and delete no data directory."],
  ["no_blocks", "Check the chain node that feeds this validator."],
]);

export interface Observations {
  readonly status: Status | undefined;
  /** Why the last status request failed, if it did. */
  readonly requestError: string | undefined;
  readonly latest: FinalCertificate | undefined;
  readonly age: Age | undefined;
  readonly rejection: Error | undefined;
  readonly anchorChange: AnchorChange | undefined;
}

export interface Diagnosis {
  /** At `error`, the figures are stale. */
  readonly level: "live" | "waiting" | "warning" | "error";
  readonly badge: string;
  readonly chainView: ChainView;
  readonly notice?: {
    readonly title: string;
    readonly summary: string;
    readonly causes: readonly string[];
  };
}

export function diagnoseState(observations: Observations): Diagnosis {
  const { status, requestError, latest, age, rejection, anchorChange } = observations;
  const summary = latest && age ? describeAge(latest, age) : "";
  const createError = (
    badge: string,
    title: string,
    causes: string[],
    chainView: ChainView = "unobserved",
  ): Diagnosis => ({
    chainView,
    level: "error",
    badge,
    notice: { title, summary, causes },
  });
  if (anchorChange) {
    return createError("Anchor changed", "This server's trust anchor has changed", [
      `Before: ${describeAnchor(anchorChange.pinned)}`,
      `Now: ${describeAnchor(anchorChange.served)}`,
      "A chain's group key never changes, so this is another chain or an impostor. Accept the new anchor only if you expected it, such as after recreating a devnet.",
    ]);
  }
  if (requestError !== undefined) {
    return createError("Server unreachable", "This server does not answer", [
      requestError,
      SERVER_FAULT_ADVICE,
    ]);
  }
  if (rejection) {
    return createError("Invalid response", "This server sent an invalid certificate", [
      formatSentence(rejection.message),
    ]);
  }
  if (!status) return { level: "waiting", badge: "Connecting", chainView: "unobserved" };

  const thresholdMs =
    Math.max(MIN_STALL_THRESHOLD_MS, 3 * (status.round_interval_ms ?? 0)) +
    (status.max_block_interval_ms ?? 0);
  const isOld = latest && age && age.durationMs > thresholdMs;
  const problems = listProblems(status);
  if (isOld && !findHeading([...SERVER_FAULTS, ...CHAIN_FAULTS], problems))
    problems.push(inferProblem(status, latest));
  if (problems.some(({ code }) => code === "no_quorum"))
    problems.unshift(...inferPartition(status));
  const causes = listCauses(status, problems);
  const serverFault = findHeading(SERVER_FAULTS, problems);
  // The genesis ceremony is reported as `catching_up`.
  if (serverFault && (status.state !== "genesis" || serverFault[0] !== "catching_up")) {
    const [, badge, title] = serverFault;
    return createError(badge, title, [
      ...problems.map(({ message }) => formatSentence(message)),
      SERVER_FAULT_ADVICE,
    ]);
  }
  const chainFault = isOld && findHeading(CHAIN_FAULTS, problems);
  if (chainFault) {
    const [code, badge, title] = chainFault;
    return createError(badge, title, causes, code === "slow_finality" ? "live" : "stalled");
  }

  const notice =
    causes.length > 0 ? { title: "This server reports a problem", summary: "", causes } : undefined;
  if (status.state === "genesis") {
    return {
      level: "waiting",
      badge: "Generating the group key",
      notice: notice && { ...notice, title: "Certification has not started" },
      chainView: "genesis",
    };
  }
  if (!age || age.isLowerBound)
    return { level: "waiting", badge: "Waiting for a certificate", notice, chainView: "stalled" };
  if (notice) return { level: "warning", badge: "Live, with warnings", notice, chainView: "live" };
  return { level: "live", badge: "Live, verified in this browser", chainView: "live" };
}

function findHeading(
  headings: readonly Heading[],
  problems: readonly Problem[],
): Heading | undefined {
  return headings.find(([key]) => problems.some(({ code }) => code === key));
}

function listProblems({ state, problems = [] }: Status): Problem[] {
  if (state === "retired")
    return [{ code: "retired", message: "it has left the committee, and can be shut down" }];
  if (state === "stopping")
    return [{ code: "stopping", message: "it no longer follows the chain" }];
  // It only keeps a healthy joiner unready.
  return problems.filter(({ code }) => code !== "joining");
}

/** Returns how many members a validator reaches, with itself if it is one. */
function countReachableMembers(status: Status): number {
  if (status.role === "relay") return Infinity;
  const ownCount = Number(status.member_index !== null);
  return status.reachable_members ?? (status.connected_peers ?? Infinity) + ownCount;
}

/** If the members that a validator does not reach are a quorum, they may be finalizing without it. */
function inferPartition(status: Status): Problem[] {
  const { committee_size: size, connected_peers: peerCount } = status;
  const message = "check its network and its peer port";
  if (peerCount === 0) return [{ code: "peers_lost", message }];
  const isPartitioned = size && size - countReachableMembers(status) >= computeQuorum(size);
  return isPartitioned ? [{ code: "partitioned", message }] : [];
}

function describeAge({ height }: FinalCertificate, { durationMs, isLowerBound }: Age): string {
  const duration = formatDuration(Math.max(Math.floor(durationMs / 1000), 1) * 1000);
  return `The last verified height, ${formatInteger(height)}, is ${isLowerBound ? "at least " : ""}${duration} old.`;
}

function describeAnchor({ chainId, firstHeight, epochLength, groupKey }: TrustAnchor): string {
  return `chain ${chainId}, first height ${firstHeight}, epoch length ${epochLength}, group key ${groupKey.point.toHex()}`;
}

/** Explains a stall for which the server reports no cause. */
function inferProblem(status: Status, { committeeSize, height }: FinalCertificate): Problem {
  const { role, state, connected_peers: peerCount } = status;
  const quorum = computeQuorum(committeeSize);
  if (role === "relay" && peerCount === 0) {
    return { code: "upstreams_lost", message: "no upstream is connected" };
  }
  if (state === "recovering") return { code: "catching_up", message: "it has just started" };
  const reachableCount = countReachableMembers(status);
  if (reachableCount < quorum) {
    const message = `this server reaches ${reachableCount} of ${committeeSize} members, and the quorum is ${quorum}`;
    return { code: "no_quorum", message };
  }
  if ((status.final_height ?? 0) > height) {
    return {
      code: "behind",
      message: `it reports height ${status.final_height}, but has not served it`,
    };
  }
  return {
    code: "stalled",
    message: "this server reports no cause; check the chain nodes and the members",
  };
}

function listCauses(status: Status, problems: readonly Problem[]): string[] {
  const causes = problems.map(({ code, message }) =>
    `${formatSentence(message)} ${ADVICE.get(code) ?? ""}`.trim(),
  );
  if (status.carried_over) {
    causes.push("A handoff did not finish, so the committee and its shares carried over.");
  }
  return causes;
}
