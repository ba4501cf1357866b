/** Finds the last certified block whose round came from its timestamp, and not from its parent. */
import type { Chain } from "./chain.ts";
import type { CertifiedHeader } from "./rounds.ts";
import type { Block, ValidatorClient } from "./validator-client.ts";

const RETRY_INTERVAL_MS = 10_000;

interface Run {
  readonly first: Block;
  /** Undefined while the chain node lacks `first`. */
  start?: CertifiedHeader;
  /** When `start` was last requested. */
  requestTimeMs: number;
}

/** A run is a longest sequence of blocks with consecutive rounds. */
export class RoundHistory {
  readonly #chain: Chain;
  readonly #validator: ValidatorClient;
  #lastRun: Run | undefined;

  constructor(chain: Chain, validator: ValidatorClient) {
    this.#chain = chain;
    this.#validator = validator;
  }

  /** Returns the first block of the run of `last`, unless that is pruned or not backfilled yet. */
  async findRunStart(last: Block): Promise<CertifiedHeader | undefined> {
    if (!this.#lastRun || computeOffset(this.#lastRun.first) !== computeOffset(last)) {
      const first = await this.#searchCertificates(last);
      if (first === undefined) return undefined;
      const run = { first, requestTimeMs: performance.now() };
      // Chain nodes agree on no answer for a pruned block, but one that has failed lacks `last` too.
      await this.#fetchStart(run).catch(() => this.#chain.getBlockByHeight(last.height));
      this.#lastRun = run;
    }
    const run = this.#lastRun;
    if (!run.start && performance.now() - run.requestTimeMs >= RETRY_INTERVAL_MS) {
      run.requestTimeMs = performance.now();
      // A failed request takes over a second, for which no block may wait.
      void this.#fetchStart(run).catch(() => undefined);
    }
    // The cache has this header, unless a problem has cleared it for a second read.
    if (run.start) await this.#fetchStart(run).catch(() => undefined);
    return run.start;
  }

  async #fetchStart(run: Run): Promise<void> {
    const { block_hash, round } = run.first;
    run.start = { ...(await this.#chain.getBlockByHash(block_hash)), round };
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
