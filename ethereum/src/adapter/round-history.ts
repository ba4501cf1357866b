/** Finds the last certified block whose round came from its timestamp, and not from its parent. */
import type { Chain } from "./chain.ts";
import type { CertifiedHeader } from "./rounds.ts";
import type { Block, ValidatorClient } from "./validator-client.ts";

/** A chain node may have pruned the blocks that are deeper than this. */
const MIN_RETAINED_BLOCK_COUNT = 8192;

/** A run is a longest sequence of blocks with consecutive rounds. */
export class RoundHistory {
  readonly #chain: Chain;
  readonly #validator: ValidatorClient;
  #lastRun: { readonly offset: number; readonly start: CertifiedHeader | undefined } | undefined;

  constructor(chain: Chain, validator: ValidatorClient) {
    this.#chain = chain;
    this.#validator = validator;
  }

  /** Returns the first block of the run of `last`, unless that is pruned or not backfilled yet. */
  async findRunStart(last: Block): Promise<CertifiedHeader | undefined> {
    const offset = computeOffset(last);
    if (this.#lastRun?.offset !== offset) {
      const first = await this.#searchCertificates(last);
      if (first === undefined) return undefined;
      const header = await this.#chain.getBlockByHash(first.block_hash).catch((error: unknown) => {
        if (last.height - first.height > MIN_RETAINED_BLOCK_COUNT) return undefined;
        throw error;
      });
      this.#lastRun = { offset, start: header && { ...header, round: first.round } };
    }
    return this.#lastRun.start;
  }

  /** An exponential search, since a validator backfills the newest certificates first. */
  async #searchCertificates(last: Block): Promise<Block | undefined> {
    let [first, minHeight] = [last, (await this.#validator.getSchedule()).first_height];
    for (let distance = 1; minHeight < first.height; distance *= 2) {
      const height = Math.max(first.height - distance, Math.floor((minHeight + first.height) / 2));
      const block = await this.#validator.getCertifiedBlock(height);
      if (block === undefined) return undefined;
      if (computeOffset(block) === computeOffset(last)) first = block;
      else minHeight = height + 1;
    }
    return first;
  }
}

/** The result is constant within a run, and higher in each later one. */
function computeOffset({ height, round }: Block): number {
  return round - height;
}
