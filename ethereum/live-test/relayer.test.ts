import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import { join } from "node:path";
import { test } from "node:test";
import { PelagicClient } from "pelagic-client";
import { PelagicLightClient } from "pelagic-contracts";
import type { Address } from "viem";
import { Devnet } from "../../clients/test-support/devnet.ts";
import { startFaultyRelays } from "../../clients/test-support/faulty-relay.ts";
import { waitUntil } from "../../clients/test-support/helpers.ts";
import { startHttpsProxies } from "../../clients/test-support/https-proxy.ts";
import { installPackages } from "../../clients/test-support/packages.ts";
import { FUNDED_KEY, startAnvil } from "../test-support/anvil.ts";
import { ServiceProcess, writeTemporaryFile } from "../test-support/service.ts";

const EPOCH_LENGTH = 50;
/** More than an epoch, so that the heights include a handoff. */
const HEIGHT_COUNT = 60;
const TOKEN = "0123456789abcdef";

test("keeps a light client current from packed packages, over HTTPS, with one healthy relay", async (context) => {
  const project = await installPackages(context, [
    "pelagic-client",
    "pelagic-contracts",
    "pelagic-ethereum",
    "pelagic-provider",
  ]);
  const require = createRequire(join(project, "package.json"));
  assert.deepEqual(require("pelagic-contracts/dist/PelagicLightClient.json"), PelagicLightClient);
  const sourceFile = require.resolve("pelagic-contracts/src/PelagicVerifier.sol");
  assert.match(readFileSync(sourceFile, "utf8"), /^contract PelagicVerifier/m);

  const devnet = new Devnet();
  context.after(() => devnet.stop());
  await devnet.start(["--validators", "4", "--epoch-length", String(EPOCH_LENGTH)]);
  const relayUrl = await devnet.startRelay();
  const client = new PelagicClient({
    anchor: readFileSync(devnet.anchorFile, "utf8"),
    endpoints: [relayUrl],
  });
  const older = await waitUntil("heights 1 and 2", async () =>
    (await client.getRange(1, 2)).at(-2),
  );
  const faultyUrls = await startFaultyRelays(context, relayUrl);
  const { urls, certificateFile } = await startHttpsProxies(context, [...faultyUrls, relayUrl]);

  const anvil = await startAnvil(context);
  const installation = {
    executable: [join(project, "node_modules/.bin/pelagic-ethereum")],
    environment: { NODE_EXTRA_CA_CERTS: certificateFile, ETH_RPC_URL: anvil.url },
  };
  const options = {
    anchor: devnet.anchorFile,
    "private-key-file": writeTemporaryFile(context, FUNDED_KEY),
  };
  const deployment = new ServiceProcess(context, "deploy", options, installation);
  assert.equal(await deployment.waitForExitCode(), 0, deployment.output);
  const contract = { abi: PelagicLightClient.abi, address: deployment.output.trim() as Address };
  const relayer = new ServiceProcess(
    context,
    "relayer",
    {
      ...options,
      url: urls,
      "light-client": contract.address,
      "proof-token-file": writeTemporaryFile(context, TOKEN),
    },
    installation,
  );
  await relayer.waitForOutput(/(recorded a height)/);

  // For each height, the time at which the contract was first seen at or above it.
  const firstHeight = (await client.getLatest()).height + 1n;
  const arrivalTimesMs: number[] = [];
  const getHeight = () => anvil.client.readContract({ ...contract, functionName: "latestHeight" });
  await waitUntil(`${HEIGHT_COUNT} heights`, async () => {
    const heightCount = (await getHeight()) - firstHeight + 1n;
    while (arrivalTimesMs.length < heightCount) arrivalTimesMs.push(Date.now());
    return heightCount >= HEIGHT_COUNT;
  });

  const request = { method: "PUT", headers: { authorization: `Bearer ${TOKEN}` } };
  const proof = await (await relayer.sendRequest(`/v1/proofs/${older.height}`, request)).json();
  assert.match(proof.transaction_hash, /^0x/);
  const latest = await client.getCertificate(await getHeight());
  for (const { height, blockHash } of [older, latest]) {
    const call = { ...contract, functionName: "blockHashes", args: [height] } as const;
    assert.equal(await anvil.client.readContract(call), `0x${blockHash}`);
  }
  const certificates = await client.getRange(firstHeight, HEIGHT_COUNT);
  assert.notEqual(latest.committeeRoot, certificates[0]?.committeeRoot);

  const manifest = JSON.parse(readFileSync(join(devnet.directory, "devnet.json"), "utf8"));
  const lagsMs = certificates
    .map(({ round }) => manifest.genesis_time_ms + Number(round) * manifest.round_interval_ms)
    .map((dueTimeMs, index) => (arrivalTimesMs[index] as number) - dueTimeMs)
    .sort((left, right) => left - right);
  context.diagnostic(`lag: p50 ${lagsMs[HEIGHT_COUNT / 2 - 1]} ms, maximum ${lagsMs.at(-1)} ms`);
});
