/** The chain id and the fork, which no header states. Neither is ever taken from the server. */
import type { FinalBlocks } from "./blocks.ts";
import { ProviderError } from "./errors.ts";
import type { Header } from "./header.ts";
import type { FinalHeaders } from "./headers.ts";

const SEARCHED_BLOCK_COUNT = 1024n;

export type Fork = "london" | "paris" | "shanghai" | "cancun" | "prague" | "osaka";

/** Trusted like the anchor. Pin them with it. */
export interface ChainOptions {
  /** The EIP-155 chain id. Default: `N` if the anchor's is `eip155:N`, or a final transaction's. */
  readonly chainId?: bigint | number;
  /** The Unix time in seconds at which Osaka activates: 0 for always, `Infinity` for never. */
  readonly osakaTime?: number;
}

export class ChainRules {
  readonly #headers: FinalHeaders;
  readonly #blocks: FinalBlocks;
  readonly #osakaTime: number | undefined;
  #chainId: Promise<bigint> | undefined;

  constructor(
    headers: FinalHeaders,
    blocks: FinalBlocks,
    anchorChainId: string,
    { chainId, osakaTime }: ChainOptions,
  ) {
    if (chainId !== undefined && !/^[1-9]\d*$/.test(String(chainId)))
      throw new ProviderError("invalid_params", `chainId ${chainId} is not a positive integer`);
    if (osakaTime !== undefined && !(typeof osakaTime === "number" && osakaTime >= 0))
      throw new ProviderError("invalid_params", `osakaTime ${osakaTime} is not a number from 0`);
    const pinnedChainId = chainId ?? /^eip155:([1-9]\d*)$/.exec(anchorChainId)?.[1];
    if (pinnedChainId !== undefined) this.#chainId = Promise.resolve(BigInt(pinnedChainId));
    this.#headers = headers;
    this.#blocks = blocks;
    this.#osakaTime = osakaTime;
  }

  getChainId(): Promise<bigint> {
    this.#chainId ??= this.#searchChainId().catch((error) => {
      this.#chainId = undefined;
      throw error;
    });
    return this.#chainId;
  }

  /** Returns each fork that `header` may belong to. All but Osaka added a header field. */
  listForks({ height, fields }: Header): Fork[] {
    if (fields.blockAccessListHash || !fields.baseFeePerGas) {
      const message = `block ${height} is not of a fork from London to Osaka, so its calls cannot be verified`;
      throw new ProviderError("fork_unknown", message);
    }
    if (fields.requestsHash) {
      if (this.#osakaTime === undefined) return ["prague", "osaka"];
      return [Number(fields.timestamp) < this.#osakaTime ? "prague" : "osaka"];
    }
    if (fields.blobGasUsed) return ["cancun"];
    if (fields.withdrawalsRoot) return ["shanghai"];
    return [fields.difficulty === "0x0" ? "paris" : "london"];
  }

  /** A valid block has no transaction that is signed for another chain. */
  async #searchChainId(): Promise<bigint> {
    const latest = await this.#headers.fetchLatestHeader();
    for await (const header of this.#headers.iterateHeaders(latest, SEARCHED_BLOCK_COUNT)) {
      for (const { transaction } of await this.#blocks.listInclusions(header)) {
        const chainId = transaction.getChainId();
        if (chainId) return BigInt(chainId);
      }
    }
    throw new ProviderError(
      "chain_id_unknown",
      `no transaction of the latest ${SEARCHED_BLOCK_COUNT} final blocks proves the chain id; set chainId (the proxy's --chain-id)`,
    );
  }
}
