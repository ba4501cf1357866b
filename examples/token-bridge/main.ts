/** Moves a token from a chain that four validators certify to another chain. See docs/bridges.md. */
import { formatEther, parseEther } from "viem";
import {
  createTemporaryDirectory,
  type Scope,
  waitUntil,
} from "../../clients/test-support/helpers.ts";
import { FUNDED_KEY, startAnvil } from "../../ethereum/test-support/anvil.ts";
import { ServiceProcess, writeTemporaryFile } from "../../ethereum/test-support/service.ts";
import { SOURCE_CHAIN_ID, startSourceChain } from "./network.ts";
import { deployTokens, formatAddress } from "./token.ts";

const DESTINATION_CHAIN_ID = 1002;
const RECIPIENT = "0x00000000000000000000000000000000000a11ce";
const TRANSFER_COUNT = 3;

async function runExample(scope: Scope): Promise<void> {
  console.log(
    `starting chain ${SOURCE_CHAIN_ID} with 4 validators, and chain ${DESTINATION_CHAIN_ID}`,
  );
  const source = await startSourceChain(scope);
  const destination = await startAnvil(scope, { "chain-id": DESTINATION_CHAIN_ID });

  const options = {
    anchor: source.anchorFile,
    "source-rpc-url": source.url,
    "rpc-url": destination.url,
    "private-key-file": writeTemporaryFile(scope, FUNDED_KEY),
  };
  // These local chains never reorganize.
  const deployment = new ServiceProcess(scope, "deploy-gateways", { ...options, confirmations: 0 });
  if ((await deployment.waitForExitCode()) !== 0) throw new Error(deployment.output);
  const gateways = JSON.parse(deployment.standardOutput);
  const [sourceToken, token] = await deployTokens(
    { client: source.client, gateway: gateways.source_gateway },
    { client: destination.client, gateway: gateways.destination_gateway },
  );
  console.log(`deployed the gateways, and the tokens ${sourceToken.address} and ${token.address}`);
  await new ServiceProcess(scope, "relayer", {
    ...options,
    url: source.nodeUrls,
    gateway: gateways.destination_gateway,
    sender: sourceToken.address,
    "state-directory": createTemporaryDirectory(scope),
  }).waitUntilReady();

  const getBalance = (): Promise<bigint> =>
    destination.client.readContract({ ...token, functionName: "balanceOf", args: [RECIPIENT] });
  for (let count = 0; count < TRANSFER_COUNT; count++) {
    const [balance, startTimeMs] = [await getBalance(), performance.now()];
    const args = [formatAddress(DESTINATION_CHAIN_ID, RECIPIENT), parseEther("5")] as const;
    await source.client.writeContract({ ...sourceToken, functionName: "crosschainTransfer", args });
    await waitUntil("the delivery", async () => (await getBalance()) > balance);
    const durationMs = Math.round(performance.now() - startTimeMs);
    const { gasUsed } = await destination.client.getBlock();
    console.log(
      `sent 5 tokens: the recipient has ${formatEther(await getBalance())} after ${durationMs} ms and ${gasUsed} gas`,
    );
  }
}

const cleanups: (() => unknown)[] = [];
async function stopProcesses(): Promise<void> {
  for (const cleanUp of cleanups.splice(0)) await cleanUp();
}
for (const signal of ["SIGINT", "SIGTERM"])
  process.once(signal, () => stopProcesses().then(() => process.exit(1)));
await runExample({ after: (cleanUp) => cleanups.unshift(cleanUp) }).finally(stopProcesses);
