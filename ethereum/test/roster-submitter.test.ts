import assert from "node:assert/strict";
import { rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { type TestContext, test } from "node:test";
import { pino } from "pino";
import type { Address } from "viem";
import { createTemporaryDirectory } from "../../clients/test-support/helpers.ts";
import { sendError, sendJson, startServer } from "../../clients/test-support/mock-server.ts";
import { listIntegers } from "../../clients/test-support/test-chain.ts";
import { type RosterSources, RosterSubmitter } from "../src/adapter/roster-submitter.ts";
import type { StakingContract } from "../src/adapter/staking.ts";
import { type PublicIdentity, ValidatorClient } from "../src/adapter/validator-client.ts";
import { Endpoint } from "../src/endpoint.ts";
import { computeBlockHash, MockChain } from "../test-support/mock-chain.ts";

/** The mock validator refuses an identity with the code in its field `verdict`. Any other with a `sequence` is bound. */
function createIdentity(number: number, overrides: PublicIdentity = {}): PublicIdentity {
  const [transport_key, vote_key, authentication_key] = [..."abc"].map((digit) => digit + number);
  const keys = { transport_key, vote_key, authentication_key };
  return { address: `host:${number}`, ...keys, staker: "0xaa", sequence: 1, ...overrides };
}

const MEMBERS = [0, 1, 2, 3].map((number) => createIdentity(number));
const JOINER = createIdentity(4);
const ROSTER_WITH_JOINER = MEMBERS.with(3, JOINER);

type Row = [identity: PublicIdentity, owner?: Address, hasEnded?: boolean];

/** The ranking has `topRows`, then members 0 to 2, then `JOINER`. A row's index is its id. */
async function createFixture(context: TestContext, topRows: readonly Row[] = []) {
  const state = {
    status: { sealed_epoch: 0, final_height: 10 },
    committees: [MEMBERS],
    /** By epoch. */
    rosters: new Map<number, PublicIdentity[]>(),
    isJoinerReachable: true,
    genesisVersion: 3,
    sizeRange: [4, 4],
    checkedCount: 0,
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
      if (body.candidates.some(({ verdict }) => verdict === "unparsable"))
        return sendError(response, 400, "malformed_body");
      state.checkedCount += body.candidates.length;
      const results = body.candidates.map(({ verdict, sequence }) =>
        verdict
          ? { valid: false, code: verdict }
          : { valid: true, binding: sequence && { sequence } },
      );
      return sendJson(response, {
        absent_indices: [],
        genesis_version: state.genesisVersion,
        committee_size_range: state.sizeRange,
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
  const createStaking = (): StakingContract => {
    const reportedIds = new Set<number>();
    const staking: Pick<StakingContract, "rankRegistrations"> = {
      async rankRegistrations(head, _height, onEnded) {
        state.stateHashes.push(head.block_hash);
        return rows.flatMap(([identity, owner = "0xaa", hasEnded], id) => {
          const registration = { id, owner, identityText: JSON.stringify(identity) };
          if (!hasEnded) return registration;
          if (!reportedIds.has(id)) onEnded(registration);
          reportedIds.add(id);
          return [];
        });
      },
    };
    return staking as StakingContract;
  };
  /** Seals `MEMBERS` for `epoch`, and makes its first height final. */
  const startEpoch = (epoch: number): void => {
    state.committees[epoch] = MEMBERS;
    state.rosters.delete(epoch);
    state.status = { sealed_epoch: epoch, final_height: 100 * epoch + 1 };
    endpoint.headHash = computeBlockHash(100 * epoch + 1);
  };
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
    createStaking,
    correctionDirectory,
    exclusions: [],
  };
  const createSubmitter = (overrides: Partial<RosterSources> = {}): RosterSubmitter =>
    new RosterSubmitter({ ...sources, ...overrides }, pino({ enabled: false }));
  return {
    state,
    rows,
    startEpoch,
    endpoint,
    correctionDirectory,
    writeCorrection,
    createSubmitter,
    submitter: createSubmitter(),
  };
}

/** Returns the roster on a new chain, after asserting that a chain of 0.3.0 has the same. */
async function electRoster(context: TestContext, ...topRows: Row[]): Promise<unknown> {
  const roster = await electOnGenesis(context, 3, topRows);
  assert.deepEqual(await electOnGenesis(context, 2, topRows), roster);
  return roster;
}

async function electOnGenesis(
  context: TestContext,
  version: number,
  topRows: Row[],
): Promise<unknown> {
  const { state, submitter } = await createFixture(context, topRows);
  state.genesisVersion = version;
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

test("withdraws a correction without a staking contract, also if it has restarted", async (context) => {
  const { state, correctionDirectory, writeCorrection, createSubmitter } =
    await createFixture(context);
  const createCorrector = () => createSubmitter({ createStaking: undefined });
  const submitter = createCorrector();
  await submitter.submitNextRoster();
  assert.equal(state.rosters.size, 0);
  for (const withdrawer of [submitter, createCorrector()]) {
    writeCorrection(1, OTHER_CORRECTION);
    await submitter.submitNextRoster();
    assert.deepEqual(state.rosters.get(1), OTHER_CORRECTION);
    rmSync(join(correctionDirectory, "1.json"));
    await withdrawer.submitNextRoster();
    assert.deepEqual(state.rosters.get(1), MEMBERS);
  }
});

test("elects again when the validator's size range changes, and only then", async (context) => {
  const { state, createSubmitter } = await createFixture(context, [[MEMBERS[3] as PublicIdentity]]);
  const submitter = createSubmitter({ readTargetSize: async () => 5 });
  for (const maxSize of [4, 5, 5, 4]) {
    state.sizeRange = [4, maxSize];
    await submitter.submitNextRoster();
    assert.equal(state.rosters.get(1)?.length, maxSize);
  }
  assert.equal(state.stateHashes.length, 3);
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

const NEWCOMER = createIdentity(6);
/** Identities with the keys of member 3. */
const OWN = createIdentity(3, { staker: "0xbb" });
const LATER = createIdentity(3, { staker: "0xee", sequence: 2 });
const LEAF = createIdentity(3, { staker: undefined, sequence: undefined });
const UNBOUND = createIdentity(3, { staker: "0xbb", sequence: undefined });

for (const verdict of ["unbound", "wrong_chain"]) {
  test(`seats no former network's registration that is ${verdict}, however many precede the members'`, async (context) => {
    for (const numbers of [[10], [10, 11, 12, 13]]) {
      const rows = numbers.map((number): Row => [createIdentity(number, { verdict })]);
      assert.deepEqual(await electRoster(context, ...rows), ROSTER_WITH_JOINER);
      assert.deepEqual(await electRoster(context, ...rows, [NEWCOMER]), MEMBERS.with(3, NEWCOMER));
    }
  });

  test(`does not seat a joiner by a registration that is ${verdict}, after its bound one has ended`, async (context) => {
    const rows: Row[] = [[{ ...NEWCOMER, verdict }], [NEWCOMER, "0xaa", true]];
    assert.deepEqual(await electRoster(context, ...rows), ROSTER_WITH_JOINER);
  });
}

for (const verdict of ["unbound", "wrong_chain", "invalid_signature"]) {
  const trial = { ...LATER, address: "trial:1", verdict };

  test(`neither evicts nor moves a member for a later identity that is ${verdict}`, async (context) => {
    for (const hasEnded of [false, true])
      assert.deepEqual(
        await electRoster(context, [trial, "0xee", hasEnded], [OWN, "0xbb"]),
        MEMBERS,
      );
  });

  test(`replaces a leaver despite the stake on a later identity that is ${verdict}`, async (context) => {
    assert.deepEqual(
      await electRoster(context, [OWN, "0xbb", true], [trial, "0xee"]),
      ROSTER_WITH_JOINER,
    );
  });

  test(`keeps a joiner's address despite a later identity that is ${verdict}`, async (context) => {
    const other = createIdentity(6, { staker: "0xee", sequence: 2, address: "trial:1", verdict });
    assert.deepEqual(
      await electRoster(context, [other, "0xee"], [NEWCOMER]),
      MEMBERS.with(3, NEWCOMER),
    );
  });
}

test("counts no other account's copy, whether or not the staker has registered", async (context) => {
  for (const rows of [
    [[OWN, "0xee"]],
    [
      [OWN, "0xee"],
      [OWN, "0xBB", true],
    ],
    [
      [LEAF, "0xee"],
      [OWN, "0xbb", true],
    ],
  ] as Row[][])
    assert.deepEqual(await electRoster(context, ...rows), ROSTER_WITH_JOINER);
});

test("counts only the staker of the highest sequence ever registered, and of equal ones the first", async (context) => {
  const equal = { ...LATER, sequence: 1 };
  for (const [expected, ...rows] of [
    [MEMBERS, [OWN, "0xbb", true], [LATER, "0xee"]],
    [ROSTER_WITH_JOINER, [OWN, "0xbb"], [LATER, "0xee", true]],
    [MEMBERS, [OWN, "0xbb"], [equal, "0xee", true]],
    [ROSTER_WITH_JOINER, [equal, "0xee", true], [OWN, "0xbb"]],
    // A mistyped staker does not void the owner's earlier registration.
    [MEMBERS, [LATER, "0xbb"], [OWN, "0xbb"]],
  ] as [PublicIdentity[], ...Row[]][])
    assert.deepEqual(await electRoster(context, ...rows), expected);
});

test("gives every registration of a staker its newest address, also if that one has ended", async (context) => {
  const moved = { ...OWN, address: "new:1", sequence: 2 };
  for (const older of [OWN, { ...UNBOUND, verdict: "unbound" }]) {
    const roster = await electRoster(context, [older, "0xbb"], [moved, "0xbb", true]);
    assert.deepEqual(roster, MEMBERS.with(3, moved));
  }
});

test("elects no identity without a staker on a new chain, so that no copy keeps a leaver", async (context) => {
  for (const identity of [LEAF, { ...LEAF, sequence: 1 }, { ...NEWCOMER, staker: undefined }])
    assert.deepEqual(await electOnGenesis(context, 3, [[identity, "0xee"]]), ROSTER_WITH_JOINER);
});

test("counts an old registration as a sitting member's stake, until its keys have a bound one", async (context) => {
  const moved = { ...UNBOUND, address: "old:1", verdict: "unbound" };
  for (const version of [1, 2]) {
    for (const [expected, ...rows] of [
      [MEMBERS, [LEAF, "0xbb"]],
      [MEMBERS, [LEAF, "0xee", true], [LEAF, "0xbb"]],
      [MEMBERS, [moved, "0xbb"]],
      [ROSTER_WITH_JOINER, [{ ...NEWCOMER, staker: undefined }]],
      [ROSTER_WITH_JOINER, [UNBOUND, "0xee"]],
      [ROSTER_WITH_JOINER, [UNBOUND, "0xbb", true], [LEAF, "0xee"]],
      [ROSTER_WITH_JOINER, [LEAF, "0xee"], [OWN, "0xbb", true]],
    ] as [PublicIdentity[], ...Row[]][])
      assert.deepEqual(await electOnGenesis(context, version, rows), expected);
  }
});

test("counts no copy of an old member's identity without a staker, before it has signed again", {
  todo: "expected to fail: the chain cannot tell the owner's account from the other",
}, async (context) => {
  const rows: Row[] = [
    [LEAF, "0xbb", true],
    [LEAF, "0xee"],
  ];
  assert.deepEqual(await electOnGenesis(context, 2, rows), ROSTER_WITH_JOINER);
});

test("keeps an old member without a staker despite a trial chain's identity, before it has signed again", {
  todo: "expected to fail: a leaver that has added --staker gives the same registrations",
}, async (context) => {
  assert.deepEqual(
    await electOnGenesis(context, 2, [
      [LEAF, "0xee"],
      [UNBOUND, "0xbb", true],
    ]),
    MEMBERS,
  );
});

test("skips what is no identity, and what only the validator cannot parse", async (context) => {
  const texts = [
    null,
    [],
    "{",
    { ...NEWCOMER, vote_key: { toString: 1 } },
    { ...NEWCOMER, verdict: "unparsable" },
  ];
  const rows = texts.map((text): Row => [text as PublicIdentity]);
  assert.deepEqual(await electRoster(context, ...rows), ROSTER_WITH_JOINER);
});

test("checks an ended registration once, and only when its keys have a current one", async (context) => {
  const endedRows = [3, 6].flatMap((number) =>
    listIntegers(1, 100).map(
      (sequence): Row => [createIdentity(number, { sequence }), "0xaa", true],
    ),
  );
  const { state, rows, startEpoch, submitter } = await createFixture(context, [
    [OWN, "0xbb"],
    ...endedRows,
  ]);
  const runElection = async (epoch: number): Promise<number> => {
    startEpoch(epoch);
    state.checkedCount = 0;
    await submitter.submitNextRoster();
    return state.checkedCount;
  };
  assert.deepEqual([await runElection(0), await runElection(1)], [105, 5]);
  assert.deepEqual(state.rosters.get(2), ROSTER_WITH_JOINER);
  rows.push([NEWCOMER]);
  assert.deepEqual([await runElection(2), await runElection(3)], [106, 6]);
});

test("forgets later registrations when a rolled-back validator repeats an election", async (context) => {
  const { state, rows, startEpoch, submitter } = await createFixture(context, [[OWN, "0xbb"]]);
  rows.push([LATER, "0xee", true]);
  startEpoch(1);
  await submitter.submitNextRoster();
  assert.deepEqual(state.rosters.get(2), ROSTER_WITH_JOINER);
  rows.pop();
  startEpoch(0);
  await submitter.submitNextRoster();
  assert.deepEqual(state.rosters.get(1), MEMBERS);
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
