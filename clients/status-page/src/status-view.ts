/** Shows `/v1/status`, which is the server's own, unsigned report. */
import { createElement, getElement, setFacts, setText } from "./dom.ts";

/** A relay reports only some of these fields. */
export interface Status {
  readonly state: string;
  readonly role?: string;
  readonly member_index?: number | null;
  readonly has_share?: boolean;
  readonly connected_peers?: number;
  readonly term?: number;
  readonly collector_index?: number;
  readonly share_holder_margin?: number;
  readonly carried_over?: boolean;
  readonly missing_height_count?: number;
  readonly ceremony?: Ceremony | null;
  readonly genesis_time_ms?: number | null;
  readonly round_interval_ms?: number | null;
}

interface Ceremony {
  readonly kind: string;
  readonly phase: string;
  readonly receiver_count: number;
  readonly dealers: readonly number[];
  readonly disqualifications: readonly { dealer: number; complainer: number; reason: string }[];
  readonly transcript_root: string | null;
}

const PHASES = ["deal", "respond", "derive", "activated"];

export function renderStatus(status: Status): void {
  setFacts("server-facts", {
    Role: status.role,
    State: status.state,
    "Member index": status.member_index,
    "Holds a share": status.role === "relay" ? undefined : status.has_share ? "yes" : "no",
    "Connected peers": status.connected_peers,
    "Collector term": status.term,
    "Shares above quorum": status.share_holder_margin,
    "Heights to backfill": status.missing_height_count,
  });
  renderCeremony(status.ceremony ?? undefined);
}

function renderCeremony(ceremony: Ceremony | undefined): void {
  const suffix = ceremony?.phase === "abandoned" ? ", abandoned" : "";
  setText("ceremony-kind", `Key ceremony: ${ceremony ? ceremony.kind + suffix : "none reported"}`);
  const phaseIndex = PHASES.indexOf(ceremony?.phase ?? "");
  for (const [index, step] of Array.from(getElement("phases").children).entries()) {
    step.classList.toggle("complete", index < phaseIndex || ceremony?.phase === "activated");
    step.setAttribute("aria-current", index === phaseIndex ? "step" : "false");
  }
  setFacts("ceremony-facts", {
    Receivers: ceremony?.receiver_count,
    Dealers: ceremony && (ceremony.dealers.length || "pending"),
    Disqualified: ceremony?.disqualifications.length,
    "Transcript root":
      ceremony && (ceremony.transcript_root?.slice(0, 12).concat("…") ?? "pending"),
  });
  const items = (ceremony?.disqualifications ?? []).map(({ dealer, complainer, reason }) =>
    createElement("li", `Dealer ${dealer}, on the complaint of member ${complainer}: ${reason}`),
  );
  getElement("disqualifications").replaceChildren(...items);
}
