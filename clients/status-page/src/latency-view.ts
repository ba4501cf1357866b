/** Charts the time from each round's due time until this browser verified its certificate. */
import { createElement, formatInteger, getElement, setText } from "./dom.ts";
import type { Status } from "./status-view.ts";

export const SAMPLE_COUNT = 90;

export interface Sample {
  readonly height: bigint;
  readonly round: bigint;
  readonly startsEpoch: boolean;
  readonly verifiedAtMs: number;
  /** The time since the preceding certificate, charted if the server reports no due times. */
  readonly intervalMs: number;
}

export function renderLatency(samples: readonly Sample[], status: Status | undefined): void {
  const genesisTimeMs = status?.genesis_time_ms;
  const roundIntervalMs = status?.round_interval_ms;
  const hasDueTimes = typeof genesisTimeMs === "number" && typeof roundIntervalMs === "number";
  const computeDuration = ({ round, verifiedAtMs, intervalMs }: Sample): number =>
    hasDueTimes ? verifiedAtMs - genesisTimeMs - Number(round) * roundIntervalMs : intervalMs;
  const sorted = samples.map(computeDuration).sort((left, right) => left - right);
  const maximumMs = sorted.at(-1) ?? 0;
  const quantity = hasDueTimes ? "Latency" : "Certificate interval";
  setText("latency-title", `${quantity}, median`);
  setText("latency", formatDuration(sorted[sorted.length >> 1] ?? 0));
  setText("latency-note", `Maximum ${formatDuration(maximumMs)} over ${samples.length} heights`);
  setText("chart-title", `${quantity} per height`);
  const definition = hasDueTimes
    ? "From the round's due time until verified here, by this device's clock."
    : "This server does not report the rounds' due times.";
  setText("chart-note", `${definition} Amber marks a new epoch.`);

  const scaleMs = computeScale(maximumMs);
  setText("chart-maximum", formatDuration(scaleMs));
  setText("chart-midpoint", formatDuration(scaleMs / 2));
  const bars = samples.map((sample) => {
    const durationMs = computeDuration(sample);
    const bar = createElement("div");
    bar.style.height = `${(100 * Math.max(durationMs, 0)) / scaleMs}%`;
    bar.title = `Height ${sample.height}: ${formatDuration(durationMs)}`;
    bar.classList.toggle("handoff", sample.startsEpoch);
    return bar;
  });
  const chart = getElement("chart-bars");
  chart.style.setProperty("--bar-count", String(SAMPLE_COUNT));
  chart.replaceChildren(...bars);
}

/** Rounds `maximumMs` up to one significant digit. */
function computeScale(maximumMs: number): number {
  const boundedMs = Math.max(maximumMs, 10);
  const magnitude = 10 ** Math.floor(Math.log10(boundedMs));
  return Math.ceil(boundedMs / magnitude) * magnitude;
}

function formatDuration(durationMs: number): string {
  return Math.abs(durationMs) < 10_000
    ? `${formatInteger(durationMs)} ms`
    : `${formatInteger(durationMs / 1000)} s`;
}
