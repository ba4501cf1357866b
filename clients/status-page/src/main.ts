/**
 * The status page. It takes the trust anchor from the server that also supplies its code, so it
 * shows the group key for comparison with a pinned anchor.
 */
import { PelagicClient, type PelagicError, TrustAnchor } from "pelagic-client";
import { renderCertificate } from "./certificate-view.ts";
import { getElement, setText } from "./dom.ts";
import { renderLatency, SAMPLE_COUNT, type Sample } from "./latency-view.ts";
import { renderStatus, type Status } from "./status-view.ts";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const STALL_THRESHOLD_MS = 5000;
/** The failures that show an unavailable server, as opposed to an invalid response. */
const AVAILABILITY_CODES = ["request_failed", "timeout", "http_status"];

let status: Status | undefined;
let isReachable = true;
let lastVerifiedAtMs: number | undefined;
let rejection: PelagicError | undefined;

async function fetchText(path: string): Promise<string> {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`${path} returned status ${response.status}`);
  return response.text();
}

function sleep(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

function describeConnection(): string {
  if (!isReachable) return "Server unreachable";
  if (rejection) return "Invalid response";
  if (lastVerifiedAtMs === undefined) {
    return status?.state === "genesis" ? "Generating the group key" : "Waiting for a certificate";
  }
  const ageMs = Date.now() - lastVerifiedAtMs;
  const thresholdMs = Math.max(STALL_THRESHOLD_MS, 3 * (status?.round_interval_ms ?? 0));
  return ageMs > thresholdMs ? `No certificate for ${Math.floor(ageMs / 1000)} s` : "Live";
}

function renderConnection(): void {
  const description = describeConnection();
  const isLive = description === "Live";
  setText("connection", isLive ? "Live, verified in this browser" : description);
  getElement("connection").classList.toggle("live", isLive);
  const alerts = [
    rejection && `Rejected a response: ${rejection.message}.`,
    status?.carried_over &&
      "A handoff did not finish, so the committee and its shares carried over.",
  ].filter(Boolean);
  setText("alert", alerts.join(" "));
  getElement("alert").hidden = alerts.length === 0;
}

async function pollStatus(): Promise<never> {
  for (;;) {
    try {
      status = JSON.parse(await fetchText("v1/status")) as Status;
      isReachable = true;
      renderStatus(status);
    } catch {
      isReachable = false;
    }
    renderConnection();
    await sleep(POLL_INTERVAL_MS);
  }
}

/** The anchor exists only after the genesis ceremony. */
async function waitForAnchor(): Promise<TrustAnchor> {
  for (;;) {
    try {
      return new TrustAnchor(await fetchText("v1/info"));
    } catch {
      await sleep(POLL_INTERVAL_MS);
    }
  }
}

async function followCertificates(): Promise<void> {
  const anchor = await waitForAnchor();
  setText("chain-id", anchor.chainId);
  setText("group-key", anchor.groupKey.point.toHex());
  const client = new PelagicClient({
    anchor,
    endpoints: [new URL(".", location.href).href],
    onEndpointFailure: ({ error }) => {
      if (!AVAILABILITY_CODES.includes(error.code)) rejection = error;
      renderConnection();
    },
  });
  const samples: Sample[] = [];
  for await (const certificate of client.watch()) {
    const verifiedAtMs = Date.now();
    const { height, round, epoch } = certificate;
    // The first certificate was final before the page loaded, so it has no latency.
    if (lastVerifiedAtMs !== undefined) {
      const startsEpoch = anchor.computeEpoch(height - 1n) !== epoch;
      const intervalMs = verifiedAtMs - lastVerifiedAtMs;
      samples.push({ height, round, startsEpoch, verifiedAtMs, intervalMs });
      if (samples.length > SAMPLE_COUNT) samples.shift();
      renderLatency(samples, status);
    }
    lastVerifiedAtMs = verifiedAtMs;
    rejection = undefined;
    renderCertificate(anchor, certificate, status?.collector_index);
    renderConnection();
  }
}

await Promise.all([pollStatus(), followCertificates()]);
