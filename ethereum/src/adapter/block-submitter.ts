/**
 * Submits the canonical blocks that the validator lacks.
 *
 * Each step compares what the two sides hold now, and remembers no submission. A reorganization, a
 * restart and a lost disk therefore need no handling of their own.
 */
import { Problem } from "../problem.ts";
import type { Chain, Confirmations, Header } from "./chain.ts";
import { checkCertified } from "./divergence.ts";
import { RoundHistory } from "./round-history.ts";
import type { RoundSchedule } from "./rounds.ts";
import {
  type Block,
  ignoreStatuses,
  ResponseError,
  type ValidatorClient,
} from "./validator-client.ts";

/** How many heights above the final one are submitted. It exceeds the validators' pipeline depth. */
export const WINDOW_SIZE = 64;
/** The quorum's chain nodes may be ahead of this one by this many heights without a problem. */
const MAX_CHAIN_LAG = 8;
/** A tag advances by a batch of blocks, so they may be up to a window ahead for this long. */
export const BATCH_LAG_TIMEOUT_MS = 30_000;
/** How long the block above the final height may stay uncertified without a problem. */
export const STALL_TIMEOUT_MS = 30_000;

export interface Heights {
  readonly chainHeight: number;
  readonly finalHeight: number;
}

export class BlockSubmitter {
  readonly #chain: Chain;
  readonly #validator: ValidatorClient;
  readonly #confirmations: Confirmations;
  readonly #rounds: RoundSchedule;
  readonly #history: RoundHistory;
  /** Since when the chain node has lagged by more than `MAX_CHAIN_LAG`. */
  #lagStartMs: number | undefined;
  /** The last block that was submitted at the height above the final one, and since when. */
  #awaited: { readonly hash: string; readonly startMs: number } | undefined;

  constructor(
    chain: Chain,
    validator: ValidatorClient,
    confirmations: Confirmations,
    rounds: RoundSchedule,
  ) {
    this.#chain = chain;
    this.#validator = validator;
    this.#confirmations = confirmations;
    this.#rounds = rounds;
    this.#history = new RoundHistory(chain, validator);
  }

  /** Calls `onHeights` as soon as they are known, even if the step then throws. */
  async submitMissingBlocks(onHeights?: (heights: Heights) => void): Promise<void> {
    const [chain, validator] = [this.#chain, this.#validator];
    const [held, head] = await Promise.all([
      validator.listBlocks(),
      chain.getHead(this.#confirmations),
    ]);
    const final = await this.#getFinalBlock(held.final_height);
    const finalHeight = final?.height ?? (await validator.getSchedule()).first_height - 1;
    onHeights?.({ chainHeight: head.height, finalHeight });
    if (head.height <= finalHeight) {
      const certified = await validator.getCertifiedBlock(head.height);
      if (certified) await this.#checkCertificate(certified, head);
    }
    this.#checkLag(head.height, finalHeight);

    const branch = await this.#fetchBranch(head, finalHeight);
    if (branch[0]) {
      if (final) await this.#checkCertificate(final, await chain.getParent(branch[0]));
      const blocks = this.#rounds.assignRounds(branch, final?.round ?? -1);
      const heldBlocks = new Map(held.blocks.map((block) => [formatBlockId(block), block]));
      await Promise.all(
        blocks.map((block) => this.#submitBlock(block, heldBlocks.get(formatBlockId(block)))),
      );
      this.#checkProgress(blocks[0] as Block);
    }
    if (final && head.height >= finalHeight) {
      this.#rounds.checkDrift(await chain.getBlockByHash(final.block_hash), final.round);
    }
  }

  async #getFinalBlock(height: number | null): Promise<Block | undefined> {
    if (height === null) return undefined;
    // The validator serves a final certificate only once that is durable.
    const validator = this.#validator;
    return (await validator.getCertifiedBlock(height)) ?? validator.getLatestBlock(height);
  }

  /** Compares the hash and the round of `header` with the certificate of its height. */
  async #checkCertificate(certified: Block, header: Header): Promise<void> {
    await checkCertified(this.#chain, this.#validator, certified, header.block_hash);
    await this.#rounds.checkCertifiedRound(header, certified.round, () =>
      this.#history.findRunStart(certified),
    );
  }

  /** Clocks that agree on every certificate so far can still give `next` different rounds. */
  #checkProgress(next: Block): void {
    const nowMs = performance.now();
    if (this.#awaited?.hash !== next.block_hash)
      this.#awaited = { hash: next.block_hash, startMs: nowMs };
    if (nowMs - this.#awaited.startMs <= STALL_TIMEOUT_MS) return;
    throw new Problem(
      "finality_stalled",
      `block 0x${next.block_hash} of height ${next.height}, with round ${next.round}, is not final ` +
        `after ${STALL_TIMEOUT_MS} ms: no quorum is up, or the operators submit different blocks or rounds`,
    );
  }

  #checkLag(chainHeight: number, finalHeight: number): void {
    const [lag, nowMs] = [finalHeight - chainHeight, performance.now()];
    this.#lagStartMs = lag > MAX_CHAIN_LAG ? (this.#lagStartMs ?? nowMs) : undefined;
    if (lag > WINDOW_SIZE || nowMs - (this.#lagStartMs ?? nowMs) > BATCH_LAG_TIMEOUT_MS) {
      throw new Problem(
        "chain_behind",
        `the chain node has confirmed height ${chainHeight}, and the validator needs height ${finalHeight + 1}`,
      );
    }
  }

  /** Submits `block` unless it equals `held`, the validator's block with its height and hash. */
  async #submitBlock(block: Block, held: Block | undefined): Promise<void> {
    if (held === undefined) return this.#submitNewBlock(block);
    if (held.round === block.round && held.parent_hash === block.parent_hash) return;
    // If the validator replaces its block, the problem ends at the next step.
    await this.#validator.submitBlock(block).catch(ignoreStatuses(409, 429));
    throw new Problem(
      "block_conflict",
      `the validator holds block 0x${block.block_hash} of height ${block.height} with round ` +
        `${held.round} and parent 0x${held.parent_hash}, instead of round ${block.round} and ` +
        `parent 0x${block.parent_hash}`,
    );
  }

  async #submitNewBlock(block: Block): Promise<void> {
    try {
      // A block that gets 429 is still missing at the next step.
      await this.#validator.submitBlock(block).catch(ignoreStatuses(429));
    } catch (error) {
      // The height may have become final during this step, before its certificate is stored.
      if (!(error instanceof ResponseError && error.status === 503)) throw error;
      if (((await this.#validator.listBlocks()).final_height ?? -1) < block.height) throw error;
    }
  }

  /** Returns the window's blocks, lowest first. Following parent hashes keeps them on one fork. */
  async #fetchBranch(head: Header, finalHeight: number): Promise<Header[]> {
    if (head.height <= finalHeight) return [];
    let header = await this.#chain.limitHeight(head, finalHeight + WINDOW_SIZE);
    const branch = [header];
    for (let height = header.height - 1; height > finalHeight; height--) {
      header = await this.#chain.getParent(header);
      branch.unshift(header);
    }
    return branch;
  }
}

function formatBlockId({ height, block_hash }: Block): string {
  return `${height}:${block_hash}`;
}
