import { Devnet } from "../../clients/test-support/devnet.ts";
import type { Scope } from "../../clients/test-support/helpers.ts";
import { startAnvil } from "../../ethereum/test-support/anvil.ts";
import { ServiceProcess, writeTemporaryFile } from "../../ethereum/test-support/service.ts";

export const SOURCE_CHAIN_ID = 1001;

/** Starts anvil, and four validators that certify its blocks through their adapters. */
export async function startSourceChain(scope: Scope) {
  const anvil = await startAnvil(scope, { "chain-id": SOURCE_CHAIN_ID });
  const devnet = new Devnet();
  scope.after(() => devnet.stop());
  await devnet.start(["--validators", "4", "--no-chain"]);
  const nodes = devnet.listNodes();
  for (const node of nodes) {
    new ServiceProcess(scope, "adapter", {
      "rpc-url": anvil.url,
      "client-url": node.client_url,
      "chain-url": node.chain_url,
      "chain-token-file": writeTemporaryFile(scope, node.chain_token),
      confirmations: 0,
    });
  }
  return {
    ...anvil,
    anchorFile: devnet.anchorFile,
    nodeUrls: nodes.map((node) => node.client_url),
  };
}
