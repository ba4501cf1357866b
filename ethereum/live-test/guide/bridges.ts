/** The examples of docs/bridges.md. `bridges.test.ts` runs this file in a namespace, in a project. */
import assert from "node:assert/strict";
import { copyFileSync, mkdirSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { createVerifiedProvider } from "pelagic-provider";
import { type Hex, pad, parseEther } from "viem";
import { privateKeyToAddress } from "viem/accounts";
import { compileContract } from "../../../clients/provider/test/contracts.ts";
import { PELAGIC_BINARY } from "../../../clients/test-support/devnet.ts";
import {
  createFileScope,
  createTemporaryDirectory,
  waitUntil,
} from "../../../clients/test-support/helpers.ts";
import { startSourceChain } from "../../../examples/token-bridge/network.ts";
import { deployTokens, formatAddress } from "../../../examples/token-bridge/token.ts";
import { connectAnvil, FUNDED_KEY } from "../../test-support/anvil.ts";
import { listExamples, ROOT_DIRECTORY } from "../../test-support/examples.ts";
import { TestProcess } from "../../test-support/process.ts";

const DESTINATION_URL = "http://127.0.0.1:8545";
const DESTINATION_ID = 31_337;
const USER_KEY = pad("0x07");
const USER = privateKeyToAddress(USER_KEY);

const [, startChain, startRelayer, requestProof, runBridge, startGateways, ...otherCommands] =
  listExamples("bridges.md", "sh");
const project = String(process.env.PROJECT_DIRECTORY);
const scope = createFileScope();
const source = await startSourceChain(scope);
const { client, waitForReceipt } = connectAnvil(DESTINATION_URL);
const network = {
  anchor: readFileSync(source.anchorFile, "utf8"),
  endpoints: source.nodeUrls,
  rpcUrl: source.url,
};
const environment = {
  RELAY_URL: source.nodeUrls[0],
  SOURCE_RPC_URL: source.url,
  ETH_RPC_URL: DESTINATION_URL,
  PRIVATE_KEY: USER_KEY,
  STATE_DIRECTORY: createTemporaryDirectory(scope),
};

function startShell(script = "false", directory = project): TestProcess {
  // `npx` does not forward a signal through its shell, so the trap stops the whole job.
  const job = `cd "$1"; set -m; ( set -eu; ${script}\n) & trap 'kill -- -$!' TERM; wait $!`;
  return new TestProcess(scope, ["bash", "-c", job, "bash", directory], environment);
}

async function runShell(script?: string, directory?: string): Promise<string> {
  const shell = startShell(script, directory);
  assert.equal(await shell.waitForExitCode(), 0, shell.output);
  return shell.standardOutput;
}

test("Relayer", async () => {
  copyFileSync(source.anchorFile, join(project, "anchor.json"));
  writeFileSync(join(project, "relayer.key"), FUNDED_KEY);
  writeFileSync(join(project, "network.json"), JSON.stringify(network));
  await startShell(startChain).waitForOutput(/(Listening on)/);
  await client.setBalance({ address: USER, value: parseEther("10") });
  await source.client.mine({ blocks: 4 });
  const relayer = startShell(startRelayer);
  await relayer.waitForOutput(/"height":(4),.*recorded a height/);
  const { hash } = await source.client.getBlock({ blockNumber: 2n });
  assert.equal(JSON.parse(await runShell(requestProof)).block_hash, hash.slice(2));
  await relayer.stopProcess();
});

test("Contracts", async () => {
  const [example, ...others] = listExamples("bridges.md", "ts");
  const program = `import { PelagicClient } from "pelagic-client";
    const client = new PelagicClient(${JSON.stringify(network)});
    const signer = new ethers.Wallet(process.env.PRIVATE_KEY, new ethers.JsonRpcProvider(process.env.ETH_RPC_URL));
    ${example}
    console.log(String(await lightClient.latestHeight()));`;
  writeFileSync(join(project, "submit.mjs"), program);
  assert.deepEqual([await runShell("node submit.mjs"), others], ["4\n", []]);
});

test("Messages", async () => {
  const relayer = startShell(startGateways);
  await relayer.waitForOutput(/(listening)/);
  const gateways = JSON.parse(readFileSync(join(project, "gateways.json"), "utf8"));
  const [sourceToken, token] = await deployTokens(
    { client: source.client, gateway: gateways.source_gateway },
    { client, gateway: gateways.destination_gateway },
  );
  const args = [formatAddress(DESTINATION_ID, USER), 5n] as const;
  const transferToken = () =>
    source.client.writeContract({ ...sourceToken, functionName: "crosschainTransfer", args });
  const getBalance = () =>
    client.readContract({ ...token, functionName: "balanceOf", args: [USER] });
  await transferToken();
  await waitUntil("the relayer's delivery", async () => (await getBalance()) === 5n);
  await relayer.stopProcess();

  const [program = "", ...others] = listExamples("bridges.md", "js");
  writeFileSync(join(project, "deliver.mjs"), program);
  const hash = await transferToken();
  assert.deepEqual([await runShell(`node deliver.mjs ${hash}`), others], ["status 1\n", []]);
  assert.equal(await getBalance(), 10n);

  const reader = compileContract(
    "LogReader",
    "prague",
    listExamples("bridges.md", "solidity").join(""),
  );
  const { contractAddress } = await waitForReceipt(
    client.deployContract({
      ...reader,
      args: [gateways.destination_light_client, sourceToken.address],
    }),
  );
  const proof = await createVerifiedProvider(network).proveLog(hash, 0);
  const call = {
    abi: reader.abi,
    address: contractAddress as Hex,
    functionName: "consumeLog",
    args: [proof],
  };
  assert.equal((await client.simulateContract(call)).result, pad("0x05"));
  await waitForReceipt(client.writeContract(call));
  await assert.rejects(client.simulateContract(call), /revert/);
});

test("the token bridge", async (context) => {
  // What the command uses of a checkout with a release build.
  const directory = createTemporaryDirectory(context);
  mkdirSync(join(directory, "target/release"), { recursive: true });
  symlinkSync(PELAGIC_BINARY, join(directory, "target/release/pelagic"));
  for (const name of ["examples", "node_modules"])
    symlinkSync(join(ROOT_DIRECTORY, name), join(directory, name));
  assert.match(await runShell(runBridge, directory), /the recipient has 15 after/);
  assert.deepEqual(otherCommands, []);
});
