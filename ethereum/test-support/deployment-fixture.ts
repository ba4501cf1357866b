/** Two anvil chains for `deploy-gateways`, each behind a proxy. */
import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import type { Address } from "viem";
import { TestChain } from "../../clients/test-support/test-chain.ts";
import { type Anvil, FUNDED_KEY, startAnvil } from "./anvil.ts";
import { startProvider } from "./provider.ts";
import { type Options, ServiceProcess, writeTemporaryFile } from "./service.ts";

/** anvil's `finalized` tag trails its head by two epochs, so it starts at the genesis block. */
export async function createDeploymentFixture(context: TestContext, epochLength = 4) {
  const startChain = async (chainId: number) => {
    const anvil = await startAnvil(context, {
      "chain-id": chainId,
      "slots-in-an-epoch": epochLength,
    });
    const id = await anvil.client.snapshot();
    return {
      ...anvil,
      provider: await startProvider(context, anvil.url),
      dropBlocks: () => anvil.client.revert({ id }),
    };
  };
  const [source, destination] = await Promise.all([startChain(31_337), startChain(31_338)]);
  const startDeployment = (options: Options = {}) =>
    new ServiceProcess(context, "deploy-gateways", {
      anchor: writeTemporaryFile(context, JSON.stringify(new TestChain(2).anchor)),
      "source-rpc-url": source.provider.url,
      "rpc-url": destination.provider.url,
      "private-key-file": writeTemporaryFile(context, FUNDED_KEY),
      ...options,
    });
  return { source, destination, startDeployment };
}

export async function assertContracts(
  deployment: ServiceProcess,
  source: Anvil,
  destination: Anvil,
): Promise<void> {
  assert.equal(await deployment.waitForExitCode(), 0, deployment.output);
  const addresses: Record<string, Address> = JSON.parse(deployment.standardOutput);
  for (const [name, address] of Object.entries(addresses)) {
    const { client } = name.startsWith("source") ? source : destination;
    assert.ok(await client.getCode({ address }), `${name} has no code`);
  }
}
