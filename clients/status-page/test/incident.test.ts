/** What the page tells an operator when something is wrong. */
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { readRows, waitForText } from "../../test-support/browser.ts";
import type { Handler } from "../../test-support/mock-server.ts";
import { listIntegers, TestChain } from "../../test-support/test-chain.ts";
import type { Member, MemberList, Status } from "../src/api.ts";
import { createCommittee, MARKUP, PageServer } from "./page-server.ts";

/** Members 8 and 9 of 10 never sign. */
class SmallChain extends TestChain {
  override signCertificate(height: number): string {
    return super.signCertificate(height, { committeeSize: 10, signers: listIntegers(0, 8) });
  }
}
const smallChain = new SmallChain(1, MARKUP);

function createMemberList(overrides: Record<number, Partial<Member>> = {}, epoch = 0): MemberList {
  const members = listIntegers(0, 10).map((index) => ({
    address: `host-${index}:7400`,
    transport_key: `key${index}`,
    ...overrides[index],
  }));
  return { epoch, members };
}

async function readFaults(page: Page): Promise<string[]> {
  return (await readRows(page, "#members .faulty")).map((cells) => cells.slice(0, 3).join(" "));
}

function readStaleLabel(page: Page, card = ".tile"): Promise<string> {
  return page
    .locator(`${card} h2`)
    .first()
    .evaluate((title) => getComputedStyle(title, "::after").content);
}

const NO_QUORUM = { code: "no_quorum", message: "200 of 400 members are reachable" };
const STALLS: [name: string, Partial<Status>, title: string, cause: string][] = [
  ["a reported loss of the quorum", { problems: [NO_QUORUM] }, "stalled: no quorum", "200 of 400"],
  [
    "an unreported loss of the quorum",
    { connected_peers: 265 },
    "stalled: no quorum",
    "266 of 400",
  ],
  ["no known cause", { connected_peers: 266 }, "has stalled", "reports no cause"],
  [
    "an unknown problem code",
    { problems: [{ code: "constructor", message: MARKUP }] },
    "has stalled",
    MARKUP,
  ],
  [
    "a relay's lost upstreams",
    { role: "relay", problems: [NO_QUORUM, { code: "upstreams_lost", message: "0 of 3 answer" }] },
    "relay is cut off",
    "0 of 3 answer",
  ],
  [
    "a relay without connections",
    { role: "relay", connected_peers: 0 },
    "relay is cut off",
    "may still be live",
  ],
  [
    "a restart during the stall",
    { final_age_ms: null, problems: [NO_QUORUM] },
    "stalled: no quorum",
    "200 of 400",
  ],
  [
    "no reported schedule",
    { genesis_time_ms: null, problems: [NO_QUORUM] },
    "stalled: no quorum",
    "200 of 400",
  ],
];

for (const [name, status, title, cause] of STALLS) {
  test(`opens on a stall with ${name}`, async (context) => {
    const server = new PageServer({ ageMs: 754_000, status });
    const page = await server.openPage(context);
    await waitForText(page, "#height", "98");
    // The first rendering of a height must already mark it stale.
    assert.equal(await readStaleLabel(page), '"stale"');
    assert.equal(
      await page.textContent("#notice-summary"),
      "The last verified height, 98, is 12 min 34 s old.",
    );
    await waitForText(page, "#notice-title", title);
    await waitForText(page, "#notice-causes", cause);
    assert.match(await page.title(), /^(Stalled|Cut off)/);
    Object.assign(server, { ageMs: 10, status: {} });
    await server.advanceToHeight(page, 99);
    assert.deepEqual([await page.isHidden("#notice"), await readStaleLabel(page)], [true, "none"]);
  });
}

test("names the server's own fault, and blames none of 400 members for it", async (context) => {
  const report = (...codes: string[]): Partial<Status> => ({
    problems: codes.map((code) => ({ code, message: code })),
  });
  const documents = { "v1/members": createCommittee(() => ({ reachable: false })) };
  const server = new PageServer({ ageMs: 754_000, documents });
  const page = await server.openPage(context);
  await waitForText(page, "#member-summary", "400 of 400");
  for (const [status, title] of [
    [{ state: "recovering", ...report("catching_up") }, "is catching up"],
    [report("wrong_wire_version", "catching_up"), "wrong wire version"],
    [report("wrong_anchor", "no_quorum"), "wrong trust anchor"],
    [{ state: "retired" }, "has retired"],
    [{ connected_peers: 0, ...report("no_quorum") }, "reaches no other member"],
    [report("behind", "no_blocks"), "is behind the chain"],
    [{ state: "unresponsive", connected_peers: 0, ...report("unresponsive") }, "is unresponsive"],
    [report("disk_stalled", "no_blocks"), "validator's disk"],
    [{ state: "stopping", connected_peers: 0 }, "is stopping"],
  ] as const) {
    server.status = status;
    await waitForText(page, "#notice-title", title);
    assert.doesNotMatch(
      await page.innerText("#notice"),
      /(?<!disk has |disk_)stalled|Restore the members/i,
    );
    assert.equal(await page.locator(":is(#members, #signer-grid) .faulty").count(), 0);
  }
});

test("calls neither slow finality nor the pause between batches of blocks a stall", async (context) => {
  const problems = [{ code: "slow_finality", message: "finality is 25 s behind" }];
  const server = new PageServer({ latencyMs: 25_000, status: { problems } });
  const page = await server.openPage(context);
  await waitForText(page, "#notice-title", "more slowly than the chain");
  server.status = { max_block_interval_ms: 384_000 };
  await waitForText(page, "#connection", "Live, verified");
});

test("filters 400 members by their state", async (context) => {
  const members = createCommittee((index) => ({ has_share: index >= 133, reachable: index < 300 }));
  const status = { round_interval_ms: 600_000 };
  const page = await new PageServer({ status, documents: { "v1/members": members } }).openPage(
    context,
  );
  // The unreachable members sign three heights in four.
  await waitForText(page, "#member-summary", /^133 of 400/);
  for (const [filter, expectedCount] of [
    ["Signing", 267],
    ["not signing", 133],
    ["No share", 133],
    ["xyz", 0],
  ] as const) {
    await page.fill("#member-filter", filter);
    assert.equal(await page.locator("#members tr").count(), expectedCount, filter);
    assert.equal(await page.isVisible("#no-members"), expectedCount === 0);
  }
});

test("describes failed requests without JavaScript's error texts", async (context) => {
  const server = new PageServer();
  const page = await server.openPage(context);
  await waitForText(page, "#lookup-verdict", "is final");
  for (const [handler, expected] of [
    [(_, response) => response.end("<h1>Log in</h1>"), "not in the format of a Pelagic server"],
    [(_, response) => response.destroy(), "connection to the server failed"],
    [(_, response) => response.end("null"), "not in the format of a Pelagic server"],
  ] as [Handler, string][]) {
    server.interceptRequest = handler;
    await waitForText(page, "#notice-causes", expected);
    await page.click("#lookup-submit");
    await waitForText(page, "#lookup-verdict", expected);
  }
});

test("does not call a server that reports no times live until a height arrives", async (context) => {
  const server = new PageServer({ status: { final_age_ms: undefined, server_time_ms: undefined } });
  const page = await server.openPage(context);
  await waitForText(page, "#height", "98");
  assert.doesNotMatch((await page.textContent("#connection")) ?? "", /Live/);
  await waitForText(page, "#notice-summary", /at least \d+ s old/);
  await server.advanceToHeight(page, 99);
  await waitForText(page, "#connection", "Live");
  assert.equal(await page.textContent("#latency-note"), "Not reported by this server");
  assert.equal(await page.textContent("#member-summary"), "no list available");
});

test("reports the genesis ceremony, warnings and an outage", async (context) => {
  const server = new PageServer({ status: { state: "genesis", final_height: null } });
  server.documents["v1/members"] = createCommittee((index) => ({
    has_share: false,
    reachable: index > 2,
  }));
  const page = await server.openPage(context);
  await waitForText(page, "#connection", "Generating the group key");
  await waitForText(page, "#member-summary", /^3 of 400 did not answer/);
  server.status = {
    carried_over: true,
    problems: [{ code: "no_share", message: "no share is stored" }],
  };
  await waitForText(page, "#connection", "Live, with warnings");
  await waitForText(page, "#notice-causes", /No share is stored.*carried over/);
  server.isReachable = false;
  await waitForText(page, "#notice-title", "does not answer");
  assert.equal(await readStaleLabel(page, ".server"), '"stale"');
});

test("rejects a forged certificate, and recovers", async (context) => {
  const server = new PageServer();
  const { chain } = server;
  const page = await server.openPage(context);
  await waitForText(page, "#height", "98");
  Object.assign(server, { chain: new TestChain(2, MARKUP), finalHeight: 99 });
  await waitForText(page, "#notice-causes", "Signature at height 99 is invalid");
  assert.equal(await page.textContent("#height"), "98");
  server.chain = chain;
  await waitForText(page, "#height", "99");
  assert.equal(await page.isHidden("#notice"), true);
});

test("reports a changed group key, also after a reload, until it is accepted", async (context) => {
  const server = new PageServer();
  const page = await server.openPage(context);
  await waitForText(page, "#height", "98");
  const keys = [server.anchor.group_public_key];
  const chain = new TestChain(2, MARKUP);
  keys.push(chain.anchor.group_public_key);
  Object.assign(server, { chain, anchor: chain.anchor, finalHeight: 3 });
  await waitForText(page, "#notice-causes", new RegExp(keys.join(".*")));
  await page.reload();
  await waitForText(page, "#notice-title", "trust anchor has changed");
  assert.equal(await page.isHidden("#anchor"), true);
  await page.click("#accept-anchor");
  await waitForText(page, "#height", "3");
  assert.equal(await page.isHidden("#notice"), true);
});

test("names the members that are not signing", async (context) => {
  const overrides = {
    1: { reachable: false },
    7: { has_share: false },
    8: { reachable: false, address: MARKUP },
    9: { last_vote_height: 97, participation: null },
  };
  const server = new PageServer({
    chain: smallChain,
    status: { round_interval_ms: 600_000 },
    documents: { "v1/members": createMemberList(overrides) },
  });
  const page = await server.openPage(context);
  await waitForText(page, "#member-summary", "2 of 10 not signing");
  // Member 1 signs although this server cannot reach it, and member 9 is only late.
  assert.deepEqual(await readFaults(page), ["7 host-7:7400 No share", `8 ${MARKUP} Unreachable`]);
  assert.equal(await page.locator("#signer-grid .faulty").count(), 2);
  await page.fill("#member-filter", "HOST-3");
  assert.deepEqual(await readRows(page, "#members tr"), [
    ["3", "host-3:7400", "Signing", "98", "100%", "–", "–", "–"],
  ]);
  await page.fill("#member-filter", "9");
  assert.deepEqual(await readRows(page, "#members tr"), [
    ["9", "host-9:7400", "Signing", "97", "–", "–", "–", "–"],
  ]);

  const voters = Object.fromEntries(
    [0, 2, 3, 4, 5, 6].map((index) => [index, { last_vote_height: 99 }]),
  );
  server.documents["v1/members"] = createMemberList({ ...overrides, ...voters });
  Object.assign(server, { ageMs: 60_000, status: {} });
  await page.fill("#member-filter", "host");
  await waitForText(page, "#member-summary", "4 of 10 not signing");
  assert.deepEqual(await readFaults(page), [
    "1 host-1:7400 Unreachable",
    "7 host-7:7400 No share",
    "9 host-9:7400 No vote for 99",
  ]);
});

test("blames no member for votes that went to other collectors", async (context) => {
  const roles = { member_index: 0, collector_indices: [1, 2] };
  const overrides = {
    0: { last_vote_height: 99 },
    8: { reachable: false },
    9: { last_vote_height: 40, participation: 1 },
  };
  const server = new PageServer({
    chain: smallChain,
    status: { round_interval_ms: 600_000, ...roles },
    documents: { "v1/members": createMemberList(overrides) },
  });
  const page = await server.openPage(context);
  await waitForText(page, "#member-summary", "1 of 10 not signing");
  Object.assign(server, { ageMs: 60_000, status: roles });
  await waitForText(page, "#member-summary", "at least 1 of 10 not signing");
  assert.deepEqual(await readFaults(page), ["8 host-8:7400 Unreachable"]);
});

test("names the members that no bitmap has without blaming them, within their epoch only", async (context) => {
  const documents = {
    "v1/epochs/0": createMemberList(),
    "v1/epochs/1": createMemberList({ 9: { address: "joiner:7400" } }, 1),
  };
  const server = new PageServer({ chain: smallChain, documents });
  const page = await server.openPage(context);
  await waitForText(page, "#member-summary", "2 of 10 in no recent certificate");
  const absentRows = page.locator("#members tr", { hasText: "In none of 20 certificates" });
  assert.deepEqual(await absentRows.locator("td:first-child").allTextContents(), ["8", "9"]);
  assert.deepEqual(await readFaults(page), []);
  await server.advanceToHeight(page, 101);
  await waitForText(page, "#members", "joiner:7400");
  assert.equal(await absentRows.count(), 0);
});

test("lets no partitioned validator blame members or deny a height", async (context) => {
  const status = { committee_size: 400, connected_peers: 399, problems: [NO_QUORUM] };
  const documents = { "v1/members": createCommittee((index) => ({ reachable: index < 133 })) };
  const server = new PageServer({
    ageMs: 60_000,
    documents,
    status: { ...status, reachable_members: 134 },
  });
  const page = await server.openPage(context, undefined, "#height=99");
  await waitForText(page, "#notice-title", "no quorum");
  await waitForText(page, "#lookup-verdict", "not final yet");
  server.status = { ...status, reachable_members: 133 };
  await waitForText(page, "#notice-title", "cut off from most members");
  await waitForText(page, "#lookup-verdict", "cannot tell whether it is final");
  assert.deepEqual(await readFaults(page), []);
});

test("verifies a height that was denied, once the server has it", async (context) => {
  const problems = [{ code: "upstreams_lost", message: "0 of 1 answer" }];
  const server = new PageServer({ finalHeight: 90, status: { role: "relay", problems } });
  const page = await server.openPage(context, undefined, "#height=95");
  await waitForText(page, "#lookup-verdict", "cannot tell whether it is final");
  Object.assign(server, { finalHeight: 98, status: {} });
  await waitForText(page, "#lookup-verdict", "Height 95 is final");
});

test("waits for the members while a proxy leaves a hung relay", async (context) => {
  const server = new PageServer({ documents: { "v1/members": createCommittee() } });
  server.delaysMs["v1/members"] = 4500;
  await waitForText(await server.openPage(context), "#members", "host-399");
});

test("reports no problem for a joiner that only awaits its handoff", async (context) => {
  const problems = [{ code: "joining", message: "this joiner has no share yet" }];
  const status = { state: "joining", member_index: null, problems };
  const page = await new PageServer({ status }).openPage(context);
  await waitForText(page, "#connection", "Live");
  assert.equal(await page.isHidden("#notice"), true);
});

test("does not count a joiner among the members that it reaches", async (context) => {
  const status = { state: "joining", member_index: null, connected_peers: 266 };
  const page = await new PageServer({ ageMs: 60_000, status }).openPage(context);
  await waitForText(page, "#notice-causes", "266 of 400");
});

test("names an unreachable member after two long rounds without its vote", async (context) => {
  const members = createMemberList({
    8: { reachable: false, last_vote_height: 96 },
    9: { reachable: false, last_vote_height: 97 },
  });
  const server = new PageServer({
    chain: smallChain,
    status: { round_interval_ms: 600_000 },
    documents: { "v1/members": members },
  });
  const page = await server.openPage(context);
  await waitForText(page, "#member-summary", /^1 of 10 not signing/);
  assert.deepEqual(await readFaults(page), ["8 host-8:7400 Unreachable"]);
});

test("filters the reachable members from the unreachable ones", async (context) => {
  const documents = { "v1/members": createCommittee((index) => ({ reachable: index < 250 })) };
  const page = await new PageServer({ ageMs: 60_000, documents }).openPage(context);
  await waitForText(page, "#member-summary", "150 of 400");
  for (const [filter, expectedCount] of [
    ["Reachable", 250],
    ["unreach", 150],
  ] as const) {
    await page.fill("#member-filter", filter);
    assert.equal(await page.locator("#members tr").count(), expectedCount, filter);
  }
});

test("answers no lookup until a changed anchor is accepted", async (context) => {
  const server = new PageServer();
  const page = await server.openPage(context);
  await waitForText(page, "#lookup-verdict", "Height 98 is final");
  const chain = new TestChain(2, MARKUP);
  Object.assign(server, { chain, anchor: chain.anchor, finalHeight: 3 });
  await waitForText(page, "#notice-title", "trust anchor has changed");
  assert.equal(await page.isHidden("#lookup-result"), true);
  await page.fill("#lookup-height", "50");
  await Promise.all([page.waitForResponse(/certificates\/50/), page.click("#lookup-submit")]);
  assert.match(await page.innerText("#lookup-verdict"), /another trust anchor/);
});

test("shows new heights and a stall beside a malformed member list", async (context) => {
  const server = new PageServer({
    documents: { "v1/members": { epoch: 0, members: [null] } },
    expectedErrorPattern: /\bnull\b/,
  });
  const page = await server.openPage(context);
  await page.waitForEvent("pageerror");
  await server.advanceToHeight(page, 99);
  server.ageMs = 60_000;
  await waitForText(page, "#notice-title", "Finality has stalled");
});

test("lists a ceremony whose epoch is null", async (context) => {
  const ceremony = {
    kind: "handoff",
    phase: "deal",
    epoch: null,
    receiver_count: 4,
    dealers: [],
    disqualifications: [],
    transcript_root: null,
  };
  const page = await new PageServer({ status: { recent_ceremonies: [ceremony] } }).openPage(
    context,
  );
  await waitForText(page, "#height", "98");
  await waitForText(page, "#ceremonies", "handoff");
});
