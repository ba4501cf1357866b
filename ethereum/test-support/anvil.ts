/** Runs anvil, Foundry's Ethereum node. */
import { createRequire } from "node:module";
import {
  type Address,
  createTestClient,
  type Hash,
  http,
  publicActions,
  walletActions,
} from "viem";
import { foundry } from "viem/chains";
import type { Scope } from "../../clients/test-support/helpers.ts";
import { TestProcess } from "./process.ts";
import { formatOptions, type Options } from "./service.ts";

const ANVIL_FILE = createRequire(import.meta.url).resolve("@foundry-rs/anvil/bin.mjs");
/** Two of anvil's published development accounts. */
export const FUNDED_ADDRESS: Address = "0x70997970C51812dc3A010C7d01b50e0d17dc79C8";
export const FUNDED_KEY = "0xac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80";

export type Anvil = Awaited<ReturnType<typeof startAnvil>>;

export async function startAnvil(scope: Scope, options: Options = {}) {
  // With `prune-history`, it keeps only recent states, and writes none to the home directory.
  const allOptions = { port: 0, hardfork: "prague", "prune-history": 16, ...options };
  const child = new TestProcess(scope, [
    process.execPath,
    ANVIL_FILE,
    ...formatOptions(allOptions),
  ]);
  const url = `http://${await child.waitForOutput(/Listening on (\S+)\n/)}`;
  return { url, child, ...connectAnvil(url, Number(options["chain-id"] ?? foundry.id)) };
}

export function connectAnvil(url: string, chainId: number = foundry.id) {
  const client = createTestClient({
    mode: "anvil",
    chain: { ...foundry, id: chainId },
    account: FUNDED_ADDRESS,
    transport: http(url),
    cacheTime: 0,
    pollingInterval: 20,
  })
    .extend(publicActions)
    .extend(walletActions);
  const waitForReceipt = async (hash: Promise<Hash>) =>
    client.waitForTransactionReceipt({ hash: await hash });
  return { client, waitForReceipt };
}
