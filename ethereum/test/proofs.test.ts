import assert from "node:assert/strict";
import { test } from "node:test";
import { encodeCertificateArguments } from "pelagic-client";
import { encodePacked, keccak256 } from "viem";
import { privateKeyToAddress } from "viem/accounts";
import { waitUntil } from "../../clients/test-support/helpers.ts";
import { TestChain } from "../../clients/test-support/test-chain.ts";
import { FUNDED_KEY } from "../test-support/anvil.ts";
import { listTransactions } from "../test-support/provider.ts";
import { createRelayerFixture } from "../test-support/relayer-fixture.ts";
import { type ServiceProcess, writeTemporaryFile } from "../test-support/service.ts";

const TOKEN = "0123456789abcdef";
const PROOF_REQUEST = { method: "PUT", headers: { authorization: `Bearer ${TOKEN}` } };
const SENDER = { address: privateKeyToAddress(FUNDED_KEY) };

test("proves older heights on request, and names the cause of each refusal", async (context) => {
  const { client, contract, getHeight, startRelayer, waitForHeight } =
    await createRelayerFixture(context);
  const relayer = startRelayer({ "proof-token-file": writeTemporaryFile(context, TOKEN) });
  await waitForHeight(5n);
  const requestProof = async (height: string, token = TOKEN) => {
    const init = { method: "PUT", headers: { authorization: `Bearer ${token}` } };
    const response = await relayer.sendRequest(`/v1/proofs/${height}`, init);
    return { status: response.status, body: await response.json() };
  };
  const proofs = await Promise.all(["2", "3", "2", "5"].map((height) => requestProof(height)));
  assert.deepEqual(
    proofs.map(({ body }) => body.height),
    [2, 3, 2, 5],
  );
  assert.equal(proofs.filter(({ body }) => body.transaction_hash !== null).length, 2);
  for (const { body } of proofs) {
    const call = { ...contract, functionName: "blockHashes", args: [BigInt(body.height)] } as const;
    assert.equal(await client.readContract(call), `0x${body.block_hash}`);
  }
  assert.equal(await getHeight(), 5n);
  for (const [height, token, ...expected] of [
    ["1", `${TOKEN}0`, 401, "unauthorized"],
    ["6", TOKEN, 404, "not_final"],
    ["0", TOKEN, 400, "invalid_argument"],
    ["%zz", TOKEN, 400, "invalid_argument"],
    ["0x1", TOKEN, 400, "invalid_argument"],
    [String(2n ** 64n), TOKEN, 400, "invalid_argument"],
  ] as const) {
    const { status, body } = await requestProof(height, token);
    assert.deepEqual([status, body.error.code], expected);
  }
});

test("sends the newest certificate after an update has waited for a proof", async (context) => {
  const { client, finalizeHeight, provider, startRelayer } = await createRelayerFixture(context);
  const relayer = startRelayer({ "proof-token-file": writeTemporaryFile(context, TOKEN) });
  await relayer.waitForOutput(/(recorded a height)/);
  await client.setAutomine(false);
  const proof = relayer.sendRequest("/v1/proofs/2", PROOF_REQUEST);
  await waitUntil("the proof's transaction", () => listTransactions(provider).length === 2);
  for (const height of [6, 7]) {
    finalizeHeight();
    await waitUntil(`height ${height}`, async () =>
      (await relayer.getMetrics()).includes(`_final_height ${height}\n`),
    );
  }
  await client.setIntervalMining({ interval: 1 });
  assert.equal((await proof).status, 200);
  assert.equal(await relayer.waitForOutput(/"height":([67]),.*recorded a height/), "7");
});

test("reports a failed proof until another one succeeds", async (context) => {
  const { client, startRelayer } = await createRelayerFixture(context);
  const relayer = startRelayer({
    "proof-token-file": writeTemporaryFile(context, TOKEN),
    "stall-timeout-ms": 3_600_000,
  });
  await relayer.waitForOutput(/(recorded a height)/);
  await client.setBalance({ ...SENDER, value: 1n });
  assert.equal((await relayer.sendRequest("/v1/proofs/2", PROOF_REQUEST)).status, 503);
  assert.match(await relayer.waitForProblem("rpc_failed"), /funds/i);
  await client.setBalance({ ...SENDER, value: 10n ** 18n });
  assert.equal((await relayer.sendRequest("/v1/proofs/2", PROOF_REQUEST)).status, 200);
  await relayer.waitUntilReady();
});

async function assertProofMismatch(
  relayer: ServiceProcess,
  expectedMessage: RegExp,
): Promise<void> {
  const response = await relayer.sendRequest("/v1/proofs/5", PROOF_REQUEST);
  const { error } = await response.json();
  assert.deepEqual([response.status, error?.code], [503, "anchor_mismatch"]);
  assert.match(error.message, expectedMessage);
}

test("reports another anchor's light client that already has the chain's height", async (context) => {
  const { client, contract, deployContract, startRelayer } = await createRelayerFixture(context);
  const otherChain = new TestChain(2);
  const address = await deployContract({
    anchor: writeTemporaryFile(context, JSON.stringify(otherChain.anchor)),
  });
  const args = encodeCertificateArguments(otherChain.getEncoded(5));
  const hash = await client.writeContract({
    ...contract,
    address,
    functionName: "submitCertificate",
    args,
  });
  await client.waitForTransactionReceipt({ hash });
  const relayer = startRelayer({
    "light-client": address,
    "proof-token-file": writeTemporaryFile(context, TOKEN),
  });
  await assertProofMismatch(relayer, /InvalidSignature/);
  await relayer.waitForProblem("anchor_mismatch");
});

test("confirms no proof of a height at which the contract has another block", async (context) => {
  const { client, contract, startRelayer } = await createRelayerFixture(context);
  // The storage slot of `blockHashes[5]`.
  const index = keccak256(encodePacked(["uint256", "uint256"], [5n, 1n]));
  await client.setStorageAt({ address: contract.address, index, value: `0x${"ab".repeat(32)}` });
  await client.mine({ blocks: 1 });
  const relayer = startRelayer({ "proof-token-file": writeTemporaryFile(context, TOKEN) });
  await assertProofMismatch(relayer, /has block 0x(ab){32} at height 5/);
});

test("proves all heights that wait for a pending transaction in the next one", async (context) => {
  const { client, contract, provider, startRelayer } = await createRelayerFixture(context);
  await client.setAutomine(false);
  const relayer = startRelayer({ "proof-token-file": writeTemporaryFile(context, TOKEN) });
  await waitUntil("a pending update", () => listTransactions(provider).length === 1);
  const heights = [1n, 2n, 3n, 4n];
  const proofs = heights.map(async (height) =>
    (await relayer.sendRequest(`/v1/proofs/${height}`, PROOF_REQUEST)).json(),
  );
  await waitUntil("four waiting proofs", async () =>
    /_waiting_proofs 4$/m.test(await relayer.getMetrics()),
  );
  await client.setIntervalMining({ interval: 1 });
  const hashes = new Set((await Promise.all(proofs)).map((proof) => proof.transaction_hash));
  assert.deepEqual([hashes.size, listTransactions(provider).length], [1, 2]);
  for (const height of heights)
    assert.ok(
      await client.readContract({ ...contract, functionName: "isCertified", args: [height] }),
    );
  const { contractAddress } = await client.getTransactionReceipt({ hash: [...hashes][0] });
  assert.equal(await client.getCode({ address: contractAddress ?? assert.fail() }), undefined);
});
