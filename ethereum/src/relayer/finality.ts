/** Tells a deployment which blocks of a chain no reorganization can remove. */
import {
  BaseError,
  type Hash,
  InvalidParamsRpcError,
  type PublicClient,
  RpcRequestError,
  withRetry,
} from "viem";
import { describeError, Problem } from "../problem.ts";
import { isAbsence } from "../rpc.ts";

/** Twice the number of slots in which a new beacon chain finalizes its first block. */
const MAX_FINALITY_DEPTH = 256n;
const RETRY_DELAY_MS = 500;
const FIRST_RETRY_COUNT = 9;
/** About 15 minutes of refused requests. A failure after the creations would waste their fees. */
const RETRY_COUNT = 600;
/** A node that predates the tag refuses it as a parameter, or with such a text. */
const UNKNOWN_TAG_PATTERN =
  /unsupported|not (supported|allowed)|invalid block (number|tag|specifier)|0x prefix|prefixed with "0x"/i;

export interface ChainHeights {
  readonly latestHeight: bigint;
  readonly finalHeight: bigint;
}

export class Finality {
  readonly #rpc: PublicClient;
  readonly #chainId: number;
  /** The depth of a final block. Undefined if the `finalized` tag names it. */
  #confirmationCount: number | undefined;

  private constructor(rpc: PublicClient, chainId: number) {
    this.#rpc = rpc;
    this.#chainId = chainId;
  }

  /** Uses `confirmationCount` only if the chain has finalized no block. Throws if it has neither, or if the tag is unreadable. */
  static async detect(
    rpc: PublicClient,
    chainId: number,
    confirmationCount: number | undefined,
  ): Promise<Finality> {
    const finality = new Finality(rpc, chainId);
    const readTagHeight = () => finality.#readHeight("finalized", FIRST_RETRY_COUNT);
    // One false reply must not replace the tag by `confirmationCount`.
    const finalizedHeight = await readTagHeight()
      .then((height) => height || readTagHeight())
      .catch((error: unknown) => {
        if (!isMissingTag(error))
          throw new Problem(
            "rpc_failed",
            `cannot read the finalized block of chain ${chainId}: ${describeError(error)}`,
          );
        if (confirmationCount === undefined) throw finality.#createProblem(describeError(error));
        return 0n;
      });
    if (finalizedHeight === 0n) finality.#confirmationCount = confirmationCount;
    await finality.readHeights();
    return finality;
  }

  /** Returns how many successors a block may need to become final, with a margin for reorganizations. */
  getMaxDepth(): bigint {
    return MAX_FINALITY_DEPTH + BigInt(this.#confirmationCount ?? 0);
  }

  /** Throws if the `finalized` tag is still at the genesis block after `MAX_FINALITY_DEPTH` blocks. */
  async readHeights(): Promise<ChainHeights> {
    const latestHeight = await this.#readHeight("latest");
    if (this.#confirmationCount !== undefined)
      return { latestHeight, finalHeight: latestHeight - BigInt(this.#confirmationCount) };
    const finalHeight = await this.#readHeight("finalized");
    const isUnfinalized = finalHeight === 0n && latestHeight >= MAX_FINALITY_DEPTH;
    if (isUnfinalized && (await this.#readHeight("finalized")) === 0n)
      throw this.#createProblem(`the tag has height 0, and the head ${latestHeight}`);
    return { latestHeight, finalHeight };
  }

  async readBlockHash(blockNumber: bigint): Promise<Hash> {
    return (await retryRead(() => this.#rpc.getBlock({ blockNumber }))).hash;
  }

  async #readHeight(blockTag: "latest" | "finalized", retryCount?: number): Promise<bigint> {
    return (await retryRead(() => this.#rpc.getBlock({ blockTag }), retryCount)).number;
  }

  #createProblem(cause: string): Problem {
    return new Problem(
      "unsupported_chain",
      `chain ${this.#chainId} has no finalized block, so a reorganization could remove a gateway. Use no ` +
        `contract of this command, and repeat it with --confirmations above the depth of any reorganization: ${cause}`,
    );
  }
}

/** Returns whether `error` is a node's answer that it has no such block, and no failure of the request. */
function isMissingTag(error: unknown): boolean {
  const isUnknownTag = (cause: unknown): boolean =>
    cause instanceof RpcRequestError &&
    (cause.code === InvalidParamsRpcError.code || UNKNOWN_TAG_PATTERN.test(cause.details));
  return isAbsence(error) || (error instanceof BaseError && error.walk(isUnknownTag) !== null);
}

function retryRead<Value>(read: () => Promise<Value>, retryCount = RETRY_COUNT): Promise<Value> {
  return withRetry(read, { retryCount, delay: RETRY_DELAY_MS });
}
