/** Shows the newest ceremony's progress, and the record of recent ceremonies. */
import type { TrustAnchor } from "pelagic-client";
import type { Ceremony, Status } from "./api.ts";
import { getElement, setCells, setListItems, setText, updateChildren } from "./dom.ts";
import { abbreviateHex, formatDuration, formatInteger } from "./format.ts";

const PHASES = ["deal", "respond", "derive", "activated"];
const CARRY_OVER = "carry-over";
const MAX_CARRY_OVER_COUNT = 16;

export function renderCeremonies(status: Status, anchor: TrustAnchor | undefined): void {
  const { ceremony, recent_ceremonies: recent } = status;
  const ceremonies = recent?.length ? recent : ceremony ? [ceremony] : [];
  const newest = ceremony ?? ceremonies[0];
  setText("ceremony-note", newest ? `newest: ${newest.kind}, ${newest.phase}` : "none reported");
  const phaseIndex = PHASES.indexOf(newest?.phase ?? "");
  for (const [index, step] of Array.from(getElement("phases").children).entries()) {
    step.classList.toggle("complete", index < phaseIndex || newest?.phase === "activated");
    step.setAttribute("aria-current", index === phaseIndex ? "step" : "false");
  }
  // Within an epoch, the refreshes follow the carry-over, which follows the abandoned handoff.
  const getOrder = ({ kind }: Ceremony): number => [CARRY_OVER, "refresh"].indexOf(kind);
  const rows = [...ceremonies, ...listCarryOvers(status, ceremonies)].sort(
    (left, right) => (right.epoch ?? 0) - (left.epoch ?? 0) || getOrder(right) - getOrder(left),
  );
  updateChildren(getElement("ceremonies"), "tr", rows, (row, entry) => {
    row.classList.toggle("faulty", entry.phase === "abandoned");
    setCells(row, [
      formatInteger(entry.epoch),
      entry.kind,
      describeResult(entry, anchor),
      entry.phase,
      formatDuration(entry.duration_ms),
      entry.dealers.length || undefined,
      entry.receiver_count || undefined,
      entry.disqualifications.length,
      entry.transcript_root && abbreviateHex(entry.transcript_root),
    ]);
  });
  const disqualifications = ceremonies.flatMap(({ epoch, kind, disqualifications }) => {
    const name = epoch == null ? kind : `epoch ${epoch} ${kind}`;
    return disqualifications.map(
      ({ dealer, complainer, reason }) =>
        `Dealer ${dealer} (${name}), on the complaint of member ${complainer}: ${reason}`,
    );
  });
  setListItems("disqualifications", disqualifications);
}

/** Returns a row for each epoch that was sealed without a handoff. `ceremonies` has no gaps. */
function listCarryOvers(
  { sealed_epoch: sealedEpoch, carried_over }: Status,
  ceremonies: readonly Ceremony[],
): Ceremony[] {
  if (sealedEpoch == null) return [];
  const oldest = ceremonies.at(-1);
  const firstReportedEpoch = (oldest?.epoch ?? Infinity) + Number(oldest?.kind === "refresh");
  const hasHandoff = (epoch: number): boolean =>
    ceremonies.some(
      (entry) => entry.epoch === epoch && entry.kind !== "refresh" && entry.phase === "activated",
    );
  return Array.from({ length: MAX_CARRY_OVER_COUNT }, (_, index) => sealedEpoch - index)
    .filter((epoch) =>
      epoch === sealedEpoch ? carried_over : epoch >= firstReportedEpoch && !hasHandoff(epoch),
    )
    .map((epoch) => ({
      epoch,
      kind: CARRY_OVER,
      phase: "sealed",
      receiver_count: 0,
      dealers: [],
      disqualifications: [],
      transcript_root: null,
    }));
}

function describeResult({ kind, phase, epoch }: Ceremony, anchor: TrustAnchor | undefined): string {
  if (phase === "abandoned") return "No new shares";
  if (kind === "refresh") return "Same group key, new shares";
  const subject =
    kind === "genesis"
      ? "New group key"
      : kind === CARRY_OVER
        ? "Same group key and members"
        : "Same group key";
  if (!anchor || epoch == null) return subject;
  const height = formatInteger(anchor.firstHeight + BigInt(epoch) * anchor.epochLength);
  return `${subject}, ${phase === "activated" || kind === CARRY_OVER ? "from" : "planned from"} height ${height}`;
}
