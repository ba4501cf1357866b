/**
 * Submits the canonical blocks that the validator lacks.
 *
 * A *reconciliation* compares what the two sides hold now, so a reorganization, a restart and a lost
 * disk need no handling of their own. Between two of them, each new head that descends from the
 * last one's final block is sent at once.
 */
import { Problem } from "../problem.ts";
import { Wakeup } from "../wakeup.ts";
import { BlockSender } from "./block-sender.ts";
import type { Chain, Confirmations, Header } from "./chain.ts";
import { checkCertified } from "./divergence.ts";
import { RoundHistory } from "./round-history.ts";
import type { RoundSchedule } from "./rounds.ts";
import type { Block, ValidatorClient } from "./validator-client.ts";

/** The *window*, the heights above the final one that are submitted, lasts this long, within its limits. */
const WINDOW_DURATION_MS = 32_000;
/** The lower limit holds two batches of a tag. */
export const [MIN_WINDOW_SIZE, MAX_WINDOW_SIZE] = [64, 1024];
/** The quorum's chain nodes may be ahead of this one by this part of the window without a problem. */
const MAX_LAG_RATIO = 1 / 8;
/** A tag advances by a batch of blocks, so they may be up to a window ahead for this long. */
export const BATCH_LAG_TIMEOUT_MS = 30_000;
/** How long the block above the final height may stay uncertified without a problem. */
export const STALL_TIMEOUT_MS = 30_000;
/** The interval between reconciliations while blocks await finality. */
const PENDING_INTERVAL_MS = 1000;
/** The interval while blocks wait above the window. */
const BACKLOG_INTERVAL_MS = 50;

export interface Heights {
  readonly chainHeight: number;
  readonly finalHeight: number;
}

/** The validator's state at a reconciliation. */
interface Base {
  /** Undefined until the first height is final. */
  readonly final: Block | undefined;
  readonly finalHeight: number;
  readonly windowSize: number;
}

export class BlockSubmitter {
  readonly #chain: Chain;
  readonly #validator: ValidatorClient;
  readonly #confirmations: Confirmations;
  readonly #rounds: RoundSchedule;
  readonly #history: RoundHistory;
  readonly #sender: BlockSender;
  readonly #wakeup = new Wakeup();
  /** Undefined unless its certificate matched the chain and the clock at the last reconciliation. */
  #base: Base | undefined;
  #hasPendingBlocks = false;
  #hasBacklog = false;
  /** Since when the chain node has lagged by more than `MAX_LAG_RATIO`. */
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
    this.#sender = new BlockSender(validator);
  }

  /**
   * Sends the blocks that `latest` confirms, and waits for no reply. In any doubt, it starts a
   * reconciliation, which reports the problem.
   */
  async submitHead(latest: Header): Promise<void> {
    const [base, reconcileNow] = [this.#base, (): void => this.#wakeup.wakeLoop()];
    if (base === undefined || this.#hasBacklog) return reconcileNow();
    try {
      const head = await this.#chain.getHead(this.#confirmations, latest);
      if (head.height > base.finalHeight + base.windowSize / 2) reconcileNow();
      const branch = await this.#fetchBranch(head, base);
      if (branch[0] && base.final && branch[0].parent_hash !== base.final.block_hash)
        return reconcileNow();
      this.#sender.sendBlocks(this.#assignRounds(branch, base)).catch(reconcileNow);
    } catch {
      reconcileNow();
    }
  }

  /** Returns once the next reconciliation is due: after `idleIntervalMs`, if every block was final. */
  waitForReconciliation(idleIntervalMs: number): Promise<void> {
    if (this.#hasBacklog) return this.#wakeup.waitForWakeup(BACKLOG_INTERVAL_MS);
    return this.#wakeup.waitForWakeup(
      this.#hasPendingBlocks ? PENDING_INTERVAL_MS : idleIntervalMs,
    );
  }

  /** Runs a reconciliation. Calls `onHeights` as soon as they are known, even if it then throws. */
  submitMissingBlocks(onHeights?: (heights: Heights) => void): Promise<void> {
    return this.#chain.runWithRecheck(() => this.#reconcileSides(onHeights));
  }

  async #reconcileSides(onHeights?: (heights: Heights) => void): Promise<void> {
    const { base, head, branch } = await this.#compareSides(onHeights).catch((error: unknown) => {
      [this.#base, this.#hasBacklog] = [undefined, true];
      throw error;
    });
    const { final, finalHeight, windowSize } = base;
    this.#base = head.height >= finalHeight ? base : undefined;
    this.#hasPendingBlocks = branch.length > 0;
    this.#hasBacklog = head.height > finalHeight + windowSize;
    const blocks = this.#assignRounds(branch, base);
    await this.#sender.sendBlocks(blocks);
    if (blocks[0]) this.#checkProgress(blocks[0]);
    if (final && head.height >= finalHeight) {
      this.#rounds.checkDrift(await this.#chain.getBlockByHash(final.block_hash), final.round);
    }
  }

  /** Throws unless the chain and the clock match the certificate of the highest height of both sides. */
  async #compareSides(
    onHeights?: (heights: Heights) => void,
  ): Promise<{ base: Base; head: Header; branch: Header[] }> {
    const [chain, validator] = [this.#chain, this.#validator];
    const [held, head] = await Promise.all([
      this.#sender.listHeldBlocks(),
      chain.getHead(this.#confirmations),
    ]);
    const base = await this.#readBase(held.final_height);
    const { final, finalHeight } = base;
    onHeights?.({ chainHeight: head.height, finalHeight });
    if (head.height <= finalHeight) {
      const certified =
        head.height === finalHeight ? final : await validator.getCertifiedBlock(head.height);
      if (certified) await this.#checkCertificate(certified, head.block_hash);
    }
    this.#checkLag(head.height, base);
    const branch = await this.#fetchBranch(head, base);
    if (branch[0] && final) await this.#checkCertificate(final, branch[0].parent_hash);
    return { base, head, branch };
  }

  async #readBase(heldHeight: number | null): Promise<Base> {
    if (this.#base?.finalHeight === heldHeight) return this.#base;
    const final = await this.#getFinalBlock(heldHeight);
    const schedule = await this.#validator.getSchedule();
    const heightCount = Math.ceil(WINDOW_DURATION_MS / (schedule.round_interval_ms ?? Infinity));
    return {
      final,
      finalHeight: final?.height ?? schedule.first_height - 1,
      windowSize: Math.min(Math.max(heightCount, MIN_WINDOW_SIZE), MAX_WINDOW_SIZE),
    };
  }

  async #getFinalBlock(height: number | null): Promise<Block | undefined> {
    if (height === null) return undefined;
    // The validator serves a final certificate only once that is durable.
    const validator = this.#validator;
    return (await validator.getCertifiedBlock(height)) ?? validator.getLatestBlock(height);
  }

  /** Compares the hash and the round of the chain's block `chainHash` with the certificate of its height. */
  async #checkCertificate(certified: Block, chainHash: string): Promise<void> {
    await checkCertified(this.#chain, this.#validator, certified, chainHash);
    const header = await this.#chain.getBlockByHash(chainHash);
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

  #checkLag(chainHeight: number, { finalHeight, windowSize }: Base): void {
    const [lag, nowMs] = [finalHeight - chainHeight, performance.now()];
    this.#lagStartMs = lag > windowSize * MAX_LAG_RATIO ? (this.#lagStartMs ?? nowMs) : undefined;
    if (lag > windowSize || nowMs - (this.#lagStartMs ?? nowMs) > BATCH_LAG_TIMEOUT_MS) {
      throw new Problem(
        "chain_behind",
        `the chain node has confirmed height ${chainHeight}, and the validator needs height ${finalHeight + 1}`,
      );
    }
  }

  /** Returns the window's blocks, lowest first. Following parent hashes keeps them on one fork. */
  async #fetchBranch(head: Header, { finalHeight, windowSize }: Base): Promise<Header[]> {
    const tip = await this.#chain.limitHeight(head, finalHeight + windowSize);
    return this.#chain.listBranch(tip, finalHeight);
  }

  #assignRounds(branch: readonly Header[], { final }: Base): Block[] {
    return this.#rounds.assignRounds(branch, final?.round ?? -1);
  }
}
