import assert from "node:assert/strict";
import { rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { type TestContext, test } from "node:test";
import { pino } from "pino";
import type { Address } from "viem";
import { createTemporaryDirectory } from "../../clients/test-support/helpers.ts";
import { sendError, sendJson, startServer } from "../../clients/test-support/mock-server.ts";
import type { Header } from "../src/adapter/chain.ts";
import { RosterSubmitter } from "../src/adapter/roster-submitter.ts";
import type { StakingContract } from "../src/adapter/staking.ts";
import { type PublicIdentity, ValidatorClient } from "../src/adapter/validator-client.ts";
import { Endpoint } from "../src/endpoint.ts";
import { computeBlockHash, MockChain } from "../test-support/mock-chain.ts";

/** The mock validator refuses an identity with the code in its field `verdict`, and repeats its fields on the first staker and the genesis. */
function createIdentity(number: number, overrides: PublicIdentity = {}): PublicIdentity {
  const [transport_key, vote_key, authentication_key] = [..."abc"].map((digit) => digit + number);
  return { address: `host:${number}`, transport_key, vote_key, authentication_key, ...overrides };
}

const MEMBERS = [0, 1, 2, 3].map((number) => createIdentity(number));
const JOINER = createIdentity(4);
const ROSTER_WITH_JOINER = MEMBERS.with(3, JOINER);

type Row = [identity: PublicIdentity, owner?: Address, hasEnded?: boolean, joinHeight?: number];

/** The ranking has `topRows`, then members 0 to 2, then `JOINER`. */
async function createFixture(context: TestContext, topRows: readonly Row[] = []) {
  const state = {
    status: { sealed_epoch: 0, final_height: 10 },
    committees: [MEMBERS],
    /** By epoch. */
    rosters: new Map<number, PublicIdentity[]>(),
    isJoinerReachable: true,
    genesisVersion: 2,
    onRequest: (_request: string): unknown => undefined,
    stateHashes: [] as string[],
  };
  const url = await startServer(context, async ({ pathname }, response) => {
    const { method } = response.req;
    const body = (method === "GET" ? {} : await json(response.req)) as Record<
      string,
      PublicIdentity[]
    >;
    state.onRequest(`${method} ${pathname}`);
    const [, , resource = "", parameter] = pathname.split("/");
    const number = Number(parameter);
    if (body.candidates) {
      const results = body.candidates.map(
        ({ verdict, has_first_staker, genesis_sequence, precedes_genesis }) => ({
          valid: !verdict,
          code: verdict,
          has_first_staker,
          genesis_sequence,
          precedes_genesis,
        }),
      );
      const genesis_indices = body.candidates.flatMap(({ genesis_index: index }) =>
        index === undefined ? [] : [index],
      );
      return sendJson(response, {
        absent_indices: [],
        genesis_version: state.genesisVersion,
        genesis_indices,
        results,
      });
    }
    if (body.members) state.rosters.set(number, body.members);
    const reply = {
      info: { first_height: 1, epoch_length: 100 },
      status: state.status,
      epochs: { members: state.committees[number] },
      certificates: { height: number, block_hash: computeBlockHash(number) },
      probes: state.isJoinerReachable ? {} : { cause: "timeout" },
      rosters: state.rosters.has(number) && { members: state.rosters.get(number) },
    }[resource];
    return reply ? sendJson(response, reply) : sendError(response, 404, "unknown_roster");
  });
  const endpoint = new MockChain(12);
  const rows = [...topRows, ...ROSTER_WITH_JOINER.map((identity): Row => [identity])];
  const staking = {
    async rankRegistrations(head: Header) {
      state.stateHashes.push(head.block_hash);
      return rows.map(([identity, owner = "0xaa", hasEnded = false, joinHeight = 0], id) => ({
        id,
        joinHeight,
        owner,
        hasEnded,
        identityText: JSON.stringify(identity),
      }));
    },
  } as unknown as StakingContract;
  const api = new Endpoint(url);
  const validator = new ValidatorClient({ clientUrl: api, chainUrl: api, token: "" });
  const correctionDirectory = createTemporaryDirectory(context);
  const writeCorrection = (epoch: number, members: readonly PublicIdentity[]): void =>
    writeFileSync(
      join(correctionDirectory, `${epoch}.json`),
      `\ufeff${JSON.stringify({ members })}\r\n`,
    );
  const sources = {
    chain: endpoint.chain,
    validator,
    staking,
    correctionDirectory,
    exclusions: [],
  };
  const createSubmitter = (): RosterSubmitter =>
    new RosterSubmitter(sources, pino({ enabled: false }));
  return {
    state,
    endpoint,
    correctionDirectory,
    writeCorrection,
    createSubmitter,
    submitter: createSubmitter(),
  };
}

async function electRoster(context: TestContext, ...topRows: Row[]): Promise<unknown> {
  const { state, submitter } = await createFixture(context, topRows);
  await submitter.submitNextRoster();
  return state.rosters.get(1);
}

test("reads no registrations from a head that does not descend from the certified block", async (context) => {
  const { state, endpoint, submitter } = await createFixture(context);
  endpoint.headHash = computeBlockHash(11, 1);
  await assert.rejects(submitter.submitNextRoster(), { code: "chain_diverged" });
  endpoint.headHash = computeBlockHash(12);
  await submitter.submitNextRoster();
  assert.deepEqual(state.stateHashes, [computeBlockHash(12)]);
  assert.deepEqual(state.rosters.get(1), ROSTER_WITH_JOINER);
});

const OTHER_CORRECTION = MEMBERS.with(2, JOINER);

for (const [description, held] of [
  ["the loss of the disk", undefined],
  ["a rollback to the computed roster", ROSTER_WITH_JOINER],
  ["a rollback to an earlier correction", OTHER_CORRECTION],
  ["a rollback to another order", MEMBERS.toReversed()],
] as const) {
  test(`restores a correction after ${description}, also if it has restarted`, async (context) => {
    const { state, writeCorrection, createSubmitter, submitter } = await createFixture(context);
    await submitter.submitNextRoster();
    writeCorrection(1, MEMBERS);
    for (const restorer of [submitter, submitter, createSubmitter()]) {
      if (held) state.rosters.set(1, held);
      else state.rosters.clear();
      assert.equal((await restorer.submitNextRoster())?.isOverridden, true);
      assert.deepEqual(state.rosters.get(1), MEMBERS);
    }
  });
}

test("applies a correction to its epoch only, also after the validator has reported an older one", async (context) => {
  const { state, endpoint, writeCorrection, submitter } = await createFixture(context);
  const [olderStatus, status] = [state.status, { sealed_epoch: 1, final_height: 101 }];
  state.committees.push(ROSTER_WITH_JOINER);
  endpoint.headHash = computeBlockHash(101);
  writeCorrection(2, MEMBERS);
  for (state.status of [status, olderStatus, status]) await submitter.submitNextRoster();
  assert.deepEqual(Object.fromEntries(state.rosters), { 1: ROSTER_WITH_JOINER, 2: MEMBERS });
});

test("submits a correction while the chain node contradicts the certificates", async (context) => {
  const { state, endpoint, writeCorrection, submitter } = await createFixture(context);
  endpoint.headHash = computeBlockHash(11, 1);
  writeCorrection(1, MEMBERS);
  await submitter.submitNextRoster();
  assert.deepEqual(state.rosters.get(1), MEMBERS);
});

for (const field of ["initial_key", "signature"]) {
  test(`replaces a roster that differs in a joiner's ${field}, and not in its notation`, async (context) => {
    const { state, writeCorrection, submitter } = await createFixture(context);
    const createRoster = (value: string) => MEMBERS.with(3, { ...JOINER, [field]: value });
    writeCorrection(1, createRoster("0xAB"));
    for (const [held, expected] of [
      ["ab", "ab"],
      ["cd", "0xAB"],
    ] as const) {
      state.rosters.set(1, createRoster(held));
      await submitter.submitNextRoster();
      assert.deepEqual(state.rosters.get(1), createRoster(expected));
    }
  });
}

test("withdraws a correction whose file is deleted, and seats only a joiner that answers", async (context) => {
  const { state, correctionDirectory, writeCorrection, submitter } = await createFixture(context);
  writeCorrection(1, OTHER_CORRECTION);
  await submitter.submitNextRoster();
  rmSync(join(correctionDirectory, "1.json"));
  for (state.isJoinerReachable of [false, true]) {
    // The disk is rolled back to the correction.
    state.rosters.set(1, OTHER_CORRECTION);
    await submitter.submitNextRoster();
    assert.deepEqual(state.rosters.get(1), state.isJoinerReachable ? ROSTER_WITH_JOINER : MEMBERS);
  }
});

test("changes no roster while a correction or its directory is unreadable", async (context) => {
  const { state, correctionDirectory, submitter } = await createFixture(context);
  state.rosters.set(1, MEMBERS);
  const expected = { code: "invalid_roster_file", message: /^1.json of --roster-directory/ };
  for (const content of ["", '{"members": [', "null", '{"members": [null]}', "[]"]) {
    writeFileSync(join(correctionDirectory, "1.json"), content);
    await assert.rejects(submitter.submitNextRoster(), expected);
  }
  rmSync(correctionDirectory, { recursive: true });
  await assert.rejects(submitter.submitNextRoster(), expected);
  assert.deepEqual(state.rosters.get(1), MEMBERS);
});

/** The first height is 1. Only these identities have a verdict on the genesis. */
const FORMER_ROWS = [10, 11, 12, 13].map(
  (number): Row => [createIdentity(number, { genesis_index: null })],
);
const NEWCOMER = createIdentity(6, { genesis_index: null });
const NEWCOMER_ROW: Row = [NEWCOMER, "0xaa", false, 1];

function createGenesisRow(index: number, joinHeight = 1, fields: PublicIdentity = {}): Row {
  return [createIdentity(index, { genesis_index: index, ...fields }), "0xaa", false, joinHeight];
}

test("seats no registration of a former network, or of the outage that followed it", async (context) => {
  const rows: Row[] = [...FORMER_ROWS, NEWCOMER_ROW];
  assert.deepEqual(await electRoster(context, ...rows), MEMBERS);
  // Neither a repetition nor another account's copy is a third genesis member.
  const others = [
    ...[0, 1, 1].map((index) => createGenesisRow(index)),
    createGenesisRow(2, 1, { staker: "0xbb" }),
  ];
  assert.deepEqual(await electRoster(context, ...rows, ...others), MEMBERS);
});

test("seats only a later registration once a quorum of the genesis, with f + 1 former candidates, has registered", async (context) => {
  const leaver: Row = [createGenesisRow(3)[0], "0xaa", true, 1];
  const rows = [
    createGenesisRow(0, 0),
    createGenesisRow(1, 0),
    ...FORMER_ROWS,
    leaver,
    NEWCOMER_ROW,
  ];
  assert.deepEqual(await electRoster(context, ...rows), MEMBERS.with(3, NEWCOMER));
});

test("seats an identity that names this chain although no genesis member has registered", async (context) => {
  const joiner = { ...NEWCOMER, genesis_hash: "01" };
  assert.deepEqual(await electRoster(context, ...FORMER_ROWS, [joiner]), MEMBERS.with(3, joiner));
});

test("seats the earliest registration if a quorum of the genesis also precedes the first height", async (context) => {
  const genesisRows = [0, 1, 2].map((index) => createGenesisRow(index, 0));
  const roster = await electRoster(context, [NEWCOMER], ...FORMER_ROWS, ...genesisRows);
  assert.deepEqual(roster, MEMBERS.with(3, NEWCOMER));
});

test("seats no former network's keys if its candidates are a quorum of the genesis", {
  todo: "expected to fail: a first network with waiting candidates gives the same registrations",
}, async (context) => {
  const genesisRows = [0, 1, 2].map((index) => createGenesisRow(index, 0));
  assert.deepEqual(await electRoster(context, ...FORMER_ROWS, ...genesisRows), MEMBERS);
});

test("seats no registration of a former network with one staker, or of the outage that followed it", {
  todo: "expected to fail: a first network whose genesis members do not stake gives the same registrations",
}, async (context) => {
  assert.deepEqual(await electRoster(context, ...FORMER_ROWS.slice(3), NEWCOMER_ROW), MEMBERS);
});

test("seats a joiner beside genesis members without stake if too few keys for a committee precede them", async (context) => {
  const earlyRows = FORMER_ROWS.slice(1);
  const roster = await electRoster(context, NEWCOMER_ROW, ...earlyRows, ...earlyRows);
  assert.deepEqual(roster, MEMBERS.with(3, NEWCOMER));
});

test("seats a joiner beside members of a version 1 genesis without stake, whatever precedes them", async (context) => {
  const { state, submitter } = await createFixture(context, [NEWCOMER_ROW, ...FORMER_ROWS]);
  state.genesisVersion = 1;
  await submitter.submitNextRoster();
  assert.deepEqual(state.rosters.get(1), MEMBERS.with(3, NEWCOMER));
});

test("seats an identity that is older than the genesis only if its keys were first registered after a quorum", async (context) => {
  const refused = { ...NEWCOMER, verdict: "stale_sequence" };
  const older = { ...refused, precedes_genesis: true };
  const olderRow: Row = [older, "0xaa", false, 1];
  const genesisRows = [0, 1, 2].map((index) => createGenesisRow(index, 0));
  assert.deepEqual(await electRoster(context, ...genesisRows, olderRow), MEMBERS.with(3, older));
  const refusedRankings: Row[][] = [
    [olderRow, ...genesisRows, olderRow],
    [...genesisRows, [older, "0xaa", true, 0], olderRow],
    [...genesisRows.slice(1), olderRow],
    [...genesisRows, [refused, "0xaa", false, 1]],
  ];
  for (const rows of refusedRankings)
    assert.deepEqual(await electRoster(context, ...rows), ROSTER_WITH_JOINER);
});

test("seats a first network's candidate whose keys and registration precede the genesis members'", {
  todo: "expected to fail: a recovery without --checkpoint gives the same registrations",
}, async (context) => {
  const older = { ...NEWCOMER, verdict: "stale_sequence", precedes_genesis: true };
  const genesisRows = [0, 1, 2].map((index) => createGenesisRow(index));
  assert.deepEqual(await electRoster(context, [older], ...genesisRows), MEMBERS.with(3, older));
});

test("seats no former identity that is first registered after a recovery without a checkpoint", {
  todo: "expected to fail: a first network's joiner with older keys gives the same registrations",
}, async (context) => {
  const former = { ...NEWCOMER, verdict: "stale_sequence", precedes_genesis: true };
  const genesisRows = [0, 1, 2].map((index) => createGenesisRow(index));
  assert.deepEqual(
    await electRoster(context, ...genesisRows, [former, "0xee", false, 1]),
    ROSTER_WITH_JOINER,
  );
});

for (const verdict of [
  "initial_key_used",
  "stale_sequence",
  "expired",
  "not_yet_valid",
  "wrong_chain",
]) {
  const fields = { address: "old:1", staker: "0xbb", validity: { sequence: 1 }, verdict };

  test(`counts a member's stake on an identity that is ${verdict}, and no joiner's`, async (context) => {
    const rows = [5, 3].map((number): Row => [createIdentity(number, fields), "0xbb"]);
    assert.deepEqual(await electRoster(context, ...rows), MEMBERS);
  });

  if (verdict === "wrong_chain") continue;

  test(`counts no other account's copy after a staker's identity that is ${verdict}`, async (context) => {
    const copy: Row = [createIdentity(3), "0xee"];
    const roster = await electRoster(context, copy, [createIdentity(3, fields), "0xbb", true]);
    assert.deepEqual(roster, ROSTER_WITH_JOINER);
  });
}

for (const verdict of ["invalid_signature", "wrong_chain"]) {
  test(`does not move a member to the staker of an identity that is ${verdict}`, async (context) => {
    const own = createIdentity(3, { staker: "0xbb", validity: { sequence: 1 } });
    const other = createIdentity(3, {
      staker: "0xee",
      validity: { sequence: 2 },
      genesis_hash: "01",
      verdict,
    });
    assert.deepEqual(await electRoster(context, [own, "0xbb"], [other, "0xee", true]), MEMBERS);
  });
}

/** The genesis lists `SEALED`. None of these three identities of member 3 names a chain. */
const SEALED = createIdentity(3, {
  staker: "0xbb",
  validity: { sequence: 1 },
  has_first_staker: true,
});
const [EARLIER, LATER] = [0, 2].map((sequence) =>
  createIdentity(3, { staker: "0xee", validity: { sequence } }),
) as [PublicIdentity, PublicIdentity];

test("does not move a member to the staker of an identity that names no chain", async (context) => {
  assert.deepEqual(await electRoster(context, [SEALED, "0xbb"], [LATER, "0xee", true]), MEMBERS);
});

test("counts no stake of a staker that was replaced before the genesis", async (context) => {
  const simultaneous = { ...EARLIER, validity: SEALED.validity };
  for (const former of [EARLIER, simultaneous]) {
    const roster = await electRoster(context, [SEALED, "0xbb", true], [former, "0xee"]);
    assert.deepEqual(roster, ROSTER_WITH_JOINER);
  }
});

test("counts no stake of a staker between two identities of the genesis staker", async (context) => {
  const oldest = { ...SEALED, genesis_sequence: Number.MAX_SAFE_INTEGER };
  const roster = await electRoster(context, [oldest, "0xbb", true], [LATER, "0xee"]);
  assert.deepEqual(roster, ROSTER_WITH_JOINER);
});

test("keeps a member that has moved to another staker before it had the genesis file", async (context) => {
  assert.deepEqual(await electRoster(context, [SEALED, "0xbb", true], [LATER, "0xee"]), MEMBERS);
});

test("replaces a leaver despite the stake on a trial chain's later identity", {
  todo: "expected to fail: the owner's move to another account gives the same registrations",
}, async (context) => {
  const roster = await electRoster(context, [SEALED, "0xbb", true], [LATER, "0xee"]);
  assert.deepEqual(roster, ROSTER_WITH_JOINER);
});

test("keeps a member without a staker despite a trial chain's later identity", {
  todo: "expected to fail: a leaver that has added --staker gives the same registrations",
}, async (context) => {
  const own = createIdentity(3, { validity: { sequence: 1 } });
  assert.deepEqual(await electRoster(context, [own, "0xbb"], [LATER, "0xee", true]), MEMBERS);
});

test("keeps a joiner's address despite a trial chain's later identity", {
  todo: "expected to fail: a joiner that has corrected its address and staker gives the same registrations",
}, async (context) => {
  const own = createIdentity(5, { staker: "0xbb", validity: { sequence: 1 } });
  const other = createIdentity(5, {
    staker: "0xee",
    validity: { sequence: 2 },
    address: "trial:1",
  });
  const roster = await electRoster(context, [own, "0xbb"], [other, "0xee"]);
  assert.deepEqual(roster, MEMBERS.with(3, own));
});

test("does not bind keys without a staker to the staker of another chain", async (context) => {
  const fields = { staker: "0xee", validity: { sequence: 2 }, verdict: "wrong_chain" };
  const rows: Row[] = [[createIdentity(3)], [createIdentity(3, fields), "0xee", true]];
  assert.deepEqual(await electRoster(context, ...rows), MEMBERS);
});

test("counts no other account's copy after the owner of keys without a staker has left", {
  todo: "expected to fail: the chain cannot tell the owner's account from the other",
}, async (context) => {
  const rows: Row[] = [
    [createIdentity(3), "0xbb", true],
    [createIdentity(3), "0xee"],
  ];
  assert.deepEqual(await electRoster(context, ...rows), ROSTER_WITH_JOINER);
});

test("keeps a member without a staker whose copier has registered first and left", async (context) => {
  const rows: Row[] = [
    [createIdentity(3), "0xee", true],
    [createIdentity(3), "0xbb"],
  ];
  assert.deepEqual(await electRoster(context, ...rows), MEMBERS);
});

test("reports a committee that was sealed with another roster, until its epoch starts", async (context) => {
  const { state, endpoint, createSubmitter, submitter } = await createFixture(context);
  await submitter.submitNextRoster();
  state.committees.push(MEMBERS);
  state.status.sealed_epoch = 1;
  for (const reporter of [submitter, submitter, createSubmitter()]) {
    await assert.rejects(reporter.submitNextRoster(), { code: "roster_mismatch" });
  }
  state.status.final_height = 101;
  endpoint.headHash = computeBlockHash(101);
  await assert.rejects(submitter.submitNextRoster(), { code: "roster_mismatch" });
  assert.equal((await submitter.submitNextRoster())?.epoch, 2);
});

test("reports no mismatch if the operators' correction was sealed", async (context) => {
  const { state, writeCorrection, submitter } = await createFixture(context);
  await submitter.submitNextRoster();
  writeCorrection(1, MEMBERS);
  await submitter.submitNextRoster();
  state.committees.push(MEMBERS);
  state.status.sealed_epoch = 1;
  assert.equal(await submitter.submitNextRoster(), undefined);
});
