/** Compares the chain node's canonical chain with the certificates. */
import { Problem } from "../problem.ts";
import type { Chain } from "./chain.ts";
import type { Block, ValidatorClient } from "./validator-client.ts";

/** Throws `chain_diverged`, with the lowest contradicted height, unless `chainHash` is certified. */
export async function checkCertified(
  chain: Chain,
  validator: ValidatorClient,
  { height, block_hash: certifiedHash }: Block,
  chainHash: string,
): Promise<void> {
  if (certifiedHash === chainHash) return;

  // Hashes commit to their parents, so the chains differ at every height from the fork on.
  let lowest = { height, chainHash, certifiedHash };
  let minHeight = (await validator.getSchedule()).first_height;
  while (minHeight < lowest.height) {
    const middleHeight = Math.floor((minHeight + lowest.height) / 2);
    const [block, certified] = await Promise.all([
      chain.getBlockByHeight(middleHeight),
      validator.getCertifiedBlock(middleHeight),
    ]);
    const middleHash = certified?.block_hash;
    if (middleHash === undefined || middleHash === block.block_hash) minHeight = middleHeight + 1;
    else lowest = { height: middleHeight, chainHash: block.block_hash, certifiedHash: middleHash };
  }
  throw new Problem(
    "chain_diverged",
    `the chain node contradicts the certificate of height ${lowest.height}: its block is ` +
      `0x${lowest.chainHash}, and the certified block is 0x${lowest.certifiedHash}`,
  );
}
