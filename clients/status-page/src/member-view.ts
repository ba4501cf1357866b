/** Shows the signer bitmap and the member table. */
import type { FinalCertificate } from "pelagic-client";
import type { Status } from "./api.ts";
import { getElement, setCells, setText, updateChildren } from "./dom.ts";
import { formatDuration, formatInteger } from "./format.ts";
import { ABSENCE_FROM_BITMAPS, type ChainView, type MemberHealth } from "./member-health.ts";

const MIN_COLUMN_COUNT = 4;

/** `members` is empty unless it is the committee of `certificate`. */
export function renderSignerGrid(
  certificate: FinalCertificate,
  members: readonly MemberHealth[],
  status: Status | undefined,
): void {
  const { committeeSize, height } = certificate;
  const signers = new Set(certificate.signers);
  const collectors = status?.collector_indices ?? [status?.collector_index];
  const grid = getElement("signer-grid");
  const columnCount = Math.max(Math.ceil(Math.sqrt(committeeSize)), MIN_COLUMN_COUNT);
  grid.style.setProperty("--column-count", String(columnCount));
  grid.classList.toggle("numbered", columnCount <= 10);
  updateChildren(grid, "i", [...Array(committeeSize).keys()], (cell, index) => {
    const health = members[index];
    cell.title = [`Member ${index}`, health?.member.address, health?.fault]
      .filter(Boolean)
      .join(", ");
    cell.dataset.index = String(index);
    cell.classList.toggle("signed", signers.has(index));
    cell.classList.toggle("faulty", health !== undefined && isFaulty(health));
    cell.classList.toggle("collector", collectors.includes(index));
  });
  setText("grid-note", `height ${formatInteger(height)}`);
}

/** Lists the members that match the filter, with those that are not signing first. */
export function renderMemberTable(members: readonly MemberHealth[], chainView: ChainView): void {
  const faultyCount = members.filter(isFaulty).length;
  setText("member-summary", summarizeMembers(members, faultyCount, chainView));
  getElement("member-summary").classList.toggle("faulty", faultyCount > 0);

  const filter = getElement<HTMLInputElement>("member-filter").value.trim().toLowerCase();
  const rows = members
    .filter((health) => matchesFilter(health, describeState(health, chainView), filter))
    .sort((left, right) => Number(!left.fault) - Number(!right.fault));
  getElement("no-members").hidden = rows.length > 0 || members.length === 0;
  updateChildren(getElement("members"), "tr", rows, (row, health) => {
    const { index, member, lastVoteHeight, participation } = health;
    row.classList.toggle("faulty", isFaulty(health));
    row.title = `Transport key ${member.transport_key}`;
    setCells(row, [
      index,
      member.address,
      describeState(health, chainView),
      formatInteger(lastVoteHeight),
      participation === undefined ? undefined : `${formatInteger(100 * participation)}%`,
      formatDuration(member.round_trip_ms),
      member.version,
      member.dealing,
    ]);
  });
}

function isFaulty({ fault }: Pick<MemberHealth, "fault">): boolean {
  return fault !== undefined && fault !== ABSENCE_FROM_BITMAPS;
}

function summarizeMembers(
  members: readonly MemberHealth[],
  faultyCount: number,
  chainView: ChainView,
): string {
  const memberCount = members.length;
  const absentCount = members.filter(({ fault }) => fault === ABSENCE_FROM_BITMAPS).length;
  if (memberCount === 0) return "no list available";
  if (chainView === "unobserved") return `${memberCount}, whose state this server cannot report`;
  if (faultyCount === 0 && absentCount > 0)
    return `${absentCount} of ${memberCount} in no recent certificate: distant or stopped`;
  if (faultyCount === 0) return `${memberCount}, no fault known`;
  if (chainView === "genesis") return `${faultyCount} of ${memberCount} did not answer a probe`;
  return `${chainView === "stalled" ? "at least " : ""}${faultyCount} of ${memberCount} not signing`;
}

function describeState(
  { fault, member, lastVoteHeight }: MemberHealth,
  chainView: ChainView,
): string {
  if (fault) return fault;
  if (chainView === "unobserved") return "Unknown";
  if (chainView === "live" && lastVoteHeight !== undefined) return "Signing";
  return member.reachable ? "Reachable" : "Unknown";
}

/** A number selects an index, and any other text is searched for; in a state, from the start of a word. */
function matchesFilter(
  { index, member, fault }: MemberHealth,
  state: string,
  filter: string,
): boolean {
  if (/^\d{1,3}$/.test(filter)) return index === Number(filter);
  if (filter === "not signing") return isFaulty({ fault });
  const { address, transport_key, version, dealing } = member;
  if (` ${state.toLowerCase()}`.includes(` ${filter}`)) return true;
  return [address, transport_key, version, dealing].join(" ").toLowerCase().includes(filter);
}
