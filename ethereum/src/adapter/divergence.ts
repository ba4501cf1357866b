/** Compares the chain node's canonical chain with the certificates. */
import { Problem } from "../problem.ts";
import type { Chain } from "./chain.ts";
import type { Block, ValidatorClient } from "./validator-client.ts";

export interface Contradiction {
  readonly height: number;
  readonly chainHash: string;
  readonly certifiedHash: string;
}

export function createDivergenceProblem(contradiction: Contradiction): Problem {
  const { height, chainHash, certifiedHash } = contradiction;
  return new Problem(
    "chain_diverged",
    `the chain node contradicts the certificate of height ${height}: its block is ` +
      `0x${chainHash}, and the certified block is 0x${certifiedHash}`,
  );
}

/**
 * Throws `chain_diverged` unless `chainHash` is certified. It names the lowest contradicted height
 * that both sides still have. No failure of that search hides the contradiction.
 */
export async function checkCertified(
  chain: Chain,
  validator: ValidatorClient,
  { height, block_hash: certifiedHash }: Block,
  chainHash: string,
): Promise<void> {
  if (certifiedHash === chainHash) return;

  // Hashes commit to their parents, so the chains differ at every height from the fork on. The
  // search is exponential, since forks are shallow and old blocks may be pruned.
  let lowest: Contradiction = { height, chainHash, certifiedHash };
  let minHeight = (await validator.getSchedule().catch(() => undefined))?.first_height ?? height;
  for (let distance = 1; minHeight < lowest.height; distance *= 2) {
    const probe = Math.max(lowest.height - distance, Math.floor((minHeight + lowest.height) / 2));
    const lower = await findContradiction(chain, validator, probe).catch(() => undefined);
    if (lower) lowest = lower;
    else minHeight = probe + 1;
  }
  throw createDivergenceProblem(lowest);
}

async function findContradiction(
  chain: Chain,
  validator: ValidatorClient,
  height: number,
): Promise<Contradiction | undefined> {
  const [{ block_hash: chainHash }, certified] = await Promise.all([
    chain.getBlockByHeight(height),
    validator.getCertifiedBlock(height),
  ]);
  if (certified === undefined || certified.block_hash === chainHash) return undefined;
  return { height, chainHash, certifiedHash: certified.block_hash };
}
