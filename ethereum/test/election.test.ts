import assert from "node:assert/strict";
import { test } from "node:test";
import { listIntegers } from "../../clients/test-support/test-chain.ts";
import { computeRoster } from "../src/adapter/election.ts";
import type { PublicIdentity } from "../src/adapter/validator-client.ts";

function createIdentity(number: number, overrides: PublicIdentity = {}): PublicIdentity {
  const [transport_key, vote_key, authentication_key] = [..."abc"].map((digit) => digit + number);
  return {
    address: `host:${number}`,
    transport_key,
    vote_key,
    authentication_key,
    ...overrides,
  };
}

function createIdentities(numbers: readonly number[]): PublicIdentity[] {
  return numbers.map((number) => createIdentity(number));
}

function runElection(
  members: PublicIdentity[],
  ranking: PublicIdentity[],
  absentIndices: number[] = [],
  targetSize = members.length,
) {
  const skippedIds: number[] = [];
  const candidates = ranking.map((identity, registrationId) => ({
    identity,
    registrationId,
  }));
  const election = computeRoster(
    { members, absentIndices },
    candidates,
    (id) => skippedIds.push(id),
    targetSize,
  );
  return { ...election, skippedIds };
}

const MEMBERS = createIdentities([0, 1, 2, 3]);

test("keeps a member without stake until there is a replacement", () => {
  assert.deepEqual(runElection(MEMBERS, createIdentities([3, 0])).roster, MEMBERS);
  const { roster } = runElection(MEMBERS, createIdentities([3, 0, 1, 9]));
  assert.deepEqual(roster, createIdentities([0, 1, 9, 3]));
});

test("admits only a candidate that outranks a member", () => {
  assert.deepEqual(runElection(MEMBERS, createIdentities([0, 1, 2, 3, 9])).roster, MEMBERS);
  const { roster } = runElection(MEMBERS, createIdentities([0, 3, 2, 9, 1]));
  assert.deepEqual(roster, createIdentities([0, 9, 2, 3]));
});

test("replaces a member without stake first, and then the lowest-ranked one", () => {
  for (const ranking of [
    [8, 9, 0, 1, 2],
    [8, 9, 0, 1, 2, 3],
  ]) {
    const { roster } = runElection(MEMBERS, createIdentities(ranking));
    assert.deepEqual(roster, createIdentities([0, 1, 2, 8]));
  }
});

test("replaces a whole committee at exactly the churn limit, best candidates first", () => {
  for (const [size, churnLimit] of [
    [4, 1],
    [10, 1],
    [11, 2],
    [400, 40],
  ] as const) {
    const genesis = createIdentities(listIntegers(0, size));
    const ranking = createIdentities(listIntegers(size, size + 5));
    let members = genesis;
    for (let count = churnLimit; count < size + 2 * churnLimit; count += churnLimit) {
      members = runElection(members, ranking).roster;
      assert.deepEqual(members, [
        ...ranking.slice(0, Math.min(count, size)),
        ...genesis.slice(count),
      ]);
    }
  }
});

test("takes a member's new address outside the churn limit", () => {
  const moved = createIdentity(2, { address: "new:1" });
  assert.deepEqual(
    runElection(MEMBERS, [moved, ...createIdentities([9, 1, 3, 0])]).roster,
    createIdentities([9, 1, 2, 3]).with(2, moved),
  );
});

test("gives joiners that never run at most half of the fault budget", () => {
  for (const [size, expectedCount] of [
    [4, 1],
    [7, 1],
    [10, 2],
    [31, 5],
    [400, 67],
  ] as const) {
    let members = createIdentities(listIntegers(0, size));
    const absentees = createIdentities(listIntegers(size, size));
    const ranking = [...absentees, ...members];
    let absentIndices: number[] = [];
    for (const _epoch of listIntegers(1, 12)) {
      members = runElection(members, ranking, absentIndices).roster;
      absentIndices = members.flatMap((member, index) => (absentees.includes(member) ? index : []));
    }
    const { absentIds, deferredIds } = runElection(members, ranking, absentIndices);
    assert.deepEqual(new Set(absentIds), new Set(listIntegers(0, expectedCount)));
    assert.deepEqual(deferredIds, listIntegers(expectedCount, Math.ceil(size / 10)));
  }
});

test("marks a joiner as critical only if it takes the last seat of the margin", () => {
  for (const [size, absentIndices, expectedCount] of [
    [4, [], 1],
    [6, [], 1],
    [7, [], 0],
    [4, [3], 0],
  ] as const) {
    const members = createIdentities(listIntegers(0, size));
    const election = runElection(members, [createIdentity(9), ...members], [...absentIndices]);
    assert.deepEqual(election.roster.at(-1), createIdentity(9));
    assert.equal(election.criticalJoiners.length, expectedCount);
  }
});

test("replaces an unelected absent member first, even above the limit on absence", () => {
  const members = createIdentities(listIntegers(0, 11));
  const ranking = createIdentities([20, 21, 1, 2, 3, 4, 5, 6, 7, 8, 10]);
  const { roster, deferredIds } = runElection(members, ranking, [8, 9, 10]);
  assert.deepEqual(roster, members.with(9, createIdentity(20)));
  assert.deepEqual(deferredIds, [1]);
});

test("lists every registration of an elected absent member", () => {
  assert.deepEqual(runElection(MEMBERS, createIdentities([3, 0, 3, 1, 2]), [3]).absentIds, [0, 2]);
});

test("skips a candidate that repeats a key, however its hex is written", () => {
  const { roster, skippedIds } = runElection(MEMBERS, [
    createIdentity(5, { transport_key: " 0XA1\u0085" }),
    createIdentity(6, { vote_key: "b2" }),
    createIdentity(7),
    createIdentity(7, { address: "other:1" }),
    createIdentity(8, { authentication_key: "0xc7" }),
  ]);
  assert.deepEqual(skippedIds, [0, 1, 3, 4]);
  assert.deepEqual(roster, createIdentities([7, 1, 2, 3]));
});

test("replaces an unelected member before it adds a seat", () => {
  const grow = (ranking: number[]) => runElection(MEMBERS, createIdentities(ranking), [], 6);
  assert.deepEqual(grow([0, 1, 2, 8, 9]).roster, createIdentities([0, 1, 2, 8]));
  const { roster, criticalJoiners } = grow([0, 1, 2, 3, 8, 9]);
  assert.deepEqual(roster, createIdentities([0, 1, 2, 3, 8]));
  assert.equal(criticalJoiners.length, 1);
});

test("removes absent members first, and no present one that the absent ones make necessary", () => {
  const members = createIdentities(listIntegers(0, 7));
  const shrink = (absentIndices: number[]) =>
    runElection(members, members, absentIndices, 4).roster;
  assert.deepEqual(shrink([]), members.slice(0, 6));
  assert.deepEqual(shrink([4]), members.toSpliced(4, 1));
  assert.deepEqual(shrink([0, 1]), members);
});

for (const [firstSize, targetSize, expectedStepCount] of [
  [30, 400, 26],
  [400, 1000, 10],
  [1000, 400, 9],
  [400, 30, 24],
] as const) {
  test(`moves from ${firstSize} to the best ${targetSize} candidates within the churn limit`, () => {
    const ranking = createIdentities(listIntegers(0, 1000));
    let members = ranking.slice(0, firstSize);
    for (let step = 0; step < expectedStepCount; step++) {
      assert.notEqual(members.length, targetSize);
      const { roster } = runElection(members, ranking, [], targetSize);
      const joinerCount = roster.filter((member) => !members.includes(member)).length;
      const leaverCount = members.length + joinerCount - roster.length;
      assert.ok(Math.max(joinerCount, leaverCount) <= Math.ceil(members.length / 10));
      members = roster;
    }
    assert.deepEqual(members, ranking.slice(0, targetSize));
  });
}
