/**
 * The status page. It uses only short requests: a browser opens at most six connections to an
 * HTTP/1.1 server for all its tabs, and a stream per tab would exhaust them.
 */
import { PelagicClient } from "pelagic-client";
import { AnchorPin } from "./anchor-pin.ts";
import {
  BASE_URL,
  fetchDocument,
  fetchText,
  fetchUncached,
  type MemberList,
  REQUEST_TIMEOUT_MS,
  RequestError,
  type Status,
} from "./api.ts";
import { renderCeremonies } from "./ceremony-view.ts";
import { CertificateTable } from "./certificate-view.ts";
import { ChainFollower } from "./chain-follower.ts";
import { diagnoseState } from "./diagnosis.ts";
import { enableCopyButtons, getElement } from "./dom.ts";
import { renderIntegration } from "./integration-view.ts";
import { LatencyChart } from "./latency-view.ts";
import { enableLookupForm, updateLookupServer } from "./lookup-view.ts";
import { assessMembers } from "./member-health.ts";
import { renderMemberTable, renderSignerGrid } from "./member-view.ts";
import { StatusMonitor } from "./status-monitor.ts";
import { renderDiagnosis, renderFigures, renderServerFacts } from "./summary-view.ts";

/** Below the usual round interval, so that nearly every height gets a latency sample. */
const STATUS_INTERVAL_MS = 400;
const DETAIL_INTERVAL_MS = 3000;
/** A proxy leaves a hung relay after 4 s, and the next one may need as long. */
const MEMBERS_TIMEOUT_MS = 10_000;
const HIDDEN_TAB_SLOWDOWN = 10;

const pin = new AnchorPin();
const monitor = new StatusMonitor();
const follower = new ChainFollower();
const chart = new LatencyChart();
const table = new CertificateTable();
let client: PelagicClient | undefined;
let memberList: MemberList | undefined;

async function updateAnchor(): Promise<void> {
  try {
    pin.recordServedAnchor(await fetchText("v1/info"));
  } catch {
    // The anchor exists only after the genesis ceremony. `updateStatus` reports an outage.
  }
  const anchor = pin.trusted;
  if (!anchor || client) return;
  client = new PelagicClient({
    anchor,
    endpoints: [BASE_URL],
    fetch: fetchUncached,
    timeoutMs: REQUEST_TIMEOUT_MS,
  });
  renderIntegration(anchor, BASE_URL);
}

async function updateStatus(): Promise<void> {
  try {
    const status = await fetchDocument<Status>("v1/status", "state");
    if (client && pin.trusted && status.final_height != null) {
      const isFirstLoad = follower.certificates.length === 0;
      await follower.advanceToHeight(client, status.final_height);
      if (isFirstLoad && follower.certificates.length > 0) enableLookupForm(client);
    }
    const latest = follower.certificates[0];
    const hasNewEpoch = status.epoch !== monitor.status?.epoch;
    monitor.recordStatus(status, latest);
    if (latest) chart.recordSample(status, latest);
    if (hasNewEpoch) void updateMembers();
  } catch (error) {
    if (!(error instanceof RequestError)) throw error;
    monitor.requestError = error.message;
  }
}

/** A relay without upstreams has no member list, but may still have the epoch's addresses. */
async function updateMembers(): Promise<void> {
  const epoch = monitor.status?.epoch;
  if (!monitor.status) return;
  try {
    const fetchList = (path: string): Promise<MemberList> =>
      fetchDocument<MemberList>(path, "members", MEMBERS_TIMEOUT_MS);
    memberList = await fetchList("v1/members").catch(() => fetchList(`v1/epochs/${epoch ?? 0}`));
  } catch {
    // The last list stays only while the whole page is marked stale.
    if (monitor.requestError === undefined) memberList = undefined;
  }
}

function renderPage(): void {
  const { status, requestError } = monitor;
  const { certificates, rejection } = follower;
  const latest = certificates[0];
  const anchorChange = pin.change;
  const age = monitor.computeAge();
  const diagnosis = diagnoseState({ status, requestError, latest, age, rejection, anchorChange });
  const { chainView } = diagnosis;
  // What this browser has verified comes first, so that no malformed report keeps it from the page.
  if (client && latest) {
    renderFigures(client.anchor, latest);
    table.renderRows(certificates);
  }
  renderDiagnosis(diagnosis);
  document.body.classList.toggle("unreachable", requestError !== undefined);
  getElement("accept-anchor").hidden = !anchorChange;
  updateLookupServer({
    followsChain: chainView !== "unobserved",
    hasOtherAnchor: !!anchorChange,
    verifiedHeight: latest?.height ?? -1n,
  });
  chart.renderChart();
  const members = memberList ? assessMembers(memberList, certificates, chainView, status) : [];
  renderMemberTable(members, chainView);
  if (latest)
    renderSignerGrid(latest, memberList?.epoch === Number(latest.epoch) ? members : [], status);
  if (status) {
    renderServerFacts(status);
    renderCeremonies(status, pin.trusted);
  }
}

/** Runs `update` every `intervalMs`, less often in a hidden tab, and as soon as the tab is shown. */
async function pollServer(update: () => Promise<void>, intervalMs: number): Promise<never> {
  let endInterval: (() => void) | undefined;
  document.addEventListener("visibilitychange", () => endInterval?.());
  for (;;) {
    const interval = new Promise<void>((resolve) => {
      endInterval = resolve;
      setTimeout(resolve, intervalMs * (document.hidden ? HIDDEN_TAB_SLOWDOWN : 1));
    });
    // One malformed report must not freeze the page in its last state.
    await update().then(renderPage).catch(reportError);
    await interval;
  }
}

enableCopyButtons();
getElement("member-filter").addEventListener("input", renderPage);
getElement("accept-anchor").addEventListener("click", () => {
  pin.acceptServedAnchor();
  location.reload();
});
await Promise.all([
  pollServer(updateAnchor, DETAIL_INTERVAL_MS),
  pollServer(updateStatus, STATUS_INTERVAL_MS),
  pollServer(updateMembers, DETAIL_INTERVAL_MS),
]);
