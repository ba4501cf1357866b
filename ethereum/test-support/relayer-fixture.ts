import assert from "node:assert/strict";
import type { ServerResponse } from "node:http";
import type { TestContext } from "node:test";
import { PelagicLightClient } from "pelagic-contracts";
import type { Address } from "viem";
import { waitUntil } from "../../clients/test-support/helpers.ts";
import {
  createChainHandler,
  formatEvent,
  startServer,
} from "../../clients/test-support/mock-server.ts";
import { TestChain } from "../../clients/test-support/test-chain.ts";
import { FUNDED_KEY, startAnvil } from "./anvil.ts";
import { startProvider } from "./provider.ts";
import { type Options, ServiceProcess, writeTemporaryFile } from "./service.ts";

const chain = new TestChain();

/** Deploys a light client behind a provider, and starts a relay at height 5. */
export async function createRelayerFixture(context: TestContext) {
  const { url: rpcUrl, client } = await startAnvil(context);
  const provider = await startProvider(context, rpcUrl);
  const destination = {
    anchor: writeTemporaryFile(context, JSON.stringify(chain.anchor)),
    "rpc-url": provider.url,
    "private-key-file": writeTemporaryFile(context, FUNDED_KEY),
  };
  const deployContract = async (options: Options = {}): Promise<Address> => {
    const deployment = new ServiceProcess(context, "deploy", { ...destination, ...options });
    assert.equal(await deployment.waitForExitCode(), 0, deployment.output);
    return deployment.standardOutput.trim() as Address;
  };
  const contract = { abi: PelagicLightClient.abi, address: await deployContract() };
  provider.requests.length = 0;
  let finalHeight = 5;
  const streams: ServerResponse[] = [];
  const url = await startServer(context, (requestUrl, response) => {
    if (requestUrl.pathname.endsWith("stream")) streams.push(response);
    createChainHandler(chain, finalHeight)(requestUrl, response);
  });
  const getHeight = () => client.readContract({ ...contract, functionName: "latestHeight" });
  return {
    client,
    provider,
    relayUrl: url,
    contract,
    deployContract,
    getHeight,
    waitForHeight: (height: bigint) =>
      waitUntil(`height ${height}`, async () => (await getHeight()) === height),
    finalizeHeight: (): void => {
      const event = formatEvent(chain.getEncoded(++finalHeight));
      for (const stream of streams) stream.write(event);
    },
    startRelayer: (options: Options = {}) =>
      new ServiceProcess(context, "relayer", {
        ...destination,
        url,
        "light-client": contract.address,
        ...options,
      }),
  };
}
