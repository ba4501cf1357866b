/** Sends each block to the validator once, until the validator's list shows that it is missing. */
import pLimit from "p-limit";
import { Problem } from "../problem.ts";
import {
  type Block,
  type HeldBlocks,
  ignoreStatuses,
  ResponseError,
  type ValidatorClient,
} from "./validator-client.ts";

/** Each pending submission takes a connection. */
const MAX_PENDING_COUNT = 64;

interface Submission {
  readonly reply: Promise<void>;
  isAnswered: boolean;
}

export class BlockSender {
  readonly #validator: ValidatorClient;
  readonly #limitConcurrency = pLimit(MAX_PENDING_COUNT);
  /** By height and hash, the validator's blocks at its last listing. */
  #heldBlocks = new Map<string, Block>();
  /** By round and hash, the submissions that this listing may lack. */
  readonly #submissions = new Map<string, Submission>();

  constructor(validator: ValidatorClient) {
    this.#validator = validator;
  }

  /** Reads what the validator holds, which then replaces the memory of every answered submission. */
  async listHeldBlocks(): Promise<HeldBlocks> {
    const answered = [...this.#submissions].filter(([, { isAnswered }]) => isAnswered);
    const held = await this.#validator.listBlocks();
    this.#heldBlocks = new Map(held.blocks.map((block) => [formatBlockId(block), block]));
    for (const [key] of answered) this.#submissions.delete(key);
    return held;
  }

  /** Sends those of `blocks` that the validator lacks, at once, and waits for all their replies. */
  async sendBlocks(blocks: readonly Block[]): Promise<void> {
    await Promise.all(blocks.map((block) => this.#sendOnce(block)));
  }

  #sendOnce(block: Block): Promise<void> | undefined {
    const held = this.#heldBlocks.get(formatBlockId(block));
    if (held?.round === block.round && held.parent_hash === block.parent_hash) return undefined;
    const key = `${block.round}:${block.block_hash}`;
    const earlier = this.#submissions.get(key);
    if (earlier) return earlier.reply;
    const reply = this.#limitConcurrency(() =>
      held ? this.#correctBlock(block, held) : this.#submitNewBlock(block),
    ).finally(() => {
      submission.isAnswered = true;
    });
    const submission: Submission = { reply, isAnswered: false };
    this.#submissions.set(key, submission);
    return reply;
  }

  async #correctBlock(block: Block, held: Block): Promise<never> {
    // If the validator replaces its block, the problem ends at the next listing.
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
      // A block that gets 429 is still missing at the next listing.
      await this.#validator.submitBlock(block).catch(ignoreStatuses(429));
    } catch (error) {
      // The height may have become final since the listing, before its certificate is stored.
      if (!(error instanceof ResponseError && error.status === 503)) throw error;
      if (((await this.#validator.listBlocks()).final_height ?? -1) < block.height) throw error;
    }
  }
}

function formatBlockId({ height, block_hash }: Block): string {
  return `${height}:${block_hash}`;
}
