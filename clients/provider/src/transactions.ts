/**
 * Finds transactions in the final chain, proves their absence from it, and sends them.
 *
 * The server's index only says where to look. A transaction is proved absent if its sender's final
 * nonce has not passed it, or if a final block has another transaction with that sender and nonce.
 */
import type { FinalBlocks } from "./blocks.ts";
import { Cache } from "./cache.ts";
import { type Hex, parseAnswer, parseObject, QUANTITY, toBytes, toQuantity } from "./codec.ts";
import { ProviderError, requireMatch } from "./errors.ts";
import type { Header } from "./header.ts";
import type { FinalHeaders } from "./headers.ts";
import { selectMaximum } from "./integers.ts";
import type { Inclusion } from "./receipt.ts";
import type { RpcClient } from "./rpc.ts";
import { Backoff } from "./scheduling.ts";
import type { FinalState } from "./state.ts";
import { Transaction } from "./transaction.ts";

/** How many of the latest blocks are read to find the use of a nonce. Earlier ones need old state. */
const SEARCHED_BLOCK_COUNT = 256n;
const TRANSACTION_CACHE_SIZE = 16 << 20;
const CACHED_NONCE_COUNT = 16_384;

export type Lookup =
  | { readonly status: "final"; readonly inclusion: Inclusion }
  | { readonly status: "pending"; readonly transaction: Transaction }
  | { readonly status: "replaced"; readonly replacement: Inclusion };

export class TransactionTracker {
  readonly #rpc: RpcClient;
  readonly #headers: FinalHeaders;
  readonly #blocks: FinalBlocks;
  readonly #state: FinalState;
  /** By hash. A server forgets a transaction that is replaced or dropped. */
  readonly #transactions = new Cache<Transaction>(
    TRANSACTION_CACHE_SIZE,
    ({ encoded }) => encoded.length + 512,
  );
  /** Both by sender and nonce. */
  readonly #sentNonces = new Cache<true>(CACHED_NONCE_COUNT);
  readonly #nonceHeights = new Cache<bigint>(CACHED_NONCE_COUNT);

  constructor(rpc: RpcClient, headers: FinalHeaders, blocks: FinalBlocks, state: FinalState) {
    this.#rpc = rpc;
    this.#headers = headers;
    this.#blocks = blocks;
    this.#state = state;
  }

  /** Returns the hash of `raw`. That the server accepts it proves nothing. */
  async sendTransaction(raw: Hex): Promise<Hex> {
    const transaction = Transaction.decodeRaw(toBytes(raw), "the transaction");
    const key = formatNonceKey(transaction.getSender(), BigInt(transaction.fields.nonce));
    // It may reach the server although the request fails.
    this.#transactions.setValue(transaction.hash, transaction);
    await this.#rpc.sendRequest("eth_sendRawTransaction", [raw]);
    this.#sentNonces.setValue(key, true);
    return transaction.hash;
  }

  async lookUpHash(hash: Hex): Promise<Lookup> {
    const claimedHeight = await this.#fetchClaimedHeight(hash);
    if (claimedHeight !== undefined && (await this.#headers.isFinal(claimedHeight))) {
      const header = await this.#headers.getHeader(claimedHeight);
      const inclusions = await this.#blocks.listInclusions(header);
      const inclusion = inclusions.find(({ transaction }) => transaction.hash === hash);
      if (inclusion) return { status: "final", inclusion };
    }
    const transaction = this.#transactions.getValue(hash);
    if (!transaction) {
      const message = `the RPC server does not know transaction ${hash}, and its absence cannot be proved without its sender and nonce`;
      throw new ProviderError("transaction_unknown", message);
    }
    const sender = parseAnswer("eth_getTransactionByHash", () => transaction.getSender());
    const inclusion = await this.lookUpNonce(sender, BigInt(transaction.fields.nonce));
    if (!inclusion) return { status: "pending", transaction };
    if (inclusion.transaction.hash === hash) return { status: "final", inclusion };
    return { status: "replaced", replacement: inclusion };
  }

  /** Returns the final transaction that used `nonce`, or undefined if it is provably unused. */
  async lookUpNonce(sender: Hex, nonce: bigint): Promise<Inclusion | undefined> {
    const key = formatNonceKey(sender, nonce);
    const knownHeight = this.#nonceHeights.getValue(key);
    const last =
      knownHeight === undefined
        ? await this.#headers.readLatestState(async (header) =>
            (await this.#state.getNonce(header, sender)) > nonce ? header : undefined,
          )
        : await this.#headers.getHeader(knownHeight);
    if (!last) return undefined;
    const inclusion = await this.#searchNonce(last, sender, nonce);
    this.#nonceHeights.setValue(key, inclusion.header.height);
    return inclusion;
  }

  /**
   * Returns the final nonce, plus the following ones that were sent through this provider. If the
   * server's pool disagrees, signing with either value could replace a transaction or leave a gap.
   */
  async getPendingNonce(sender: Hex): Promise<bigint> {
    const method = "eth_getTransactionCount";
    for (const backoff = new Backoff(this.#rpc.retryTimeoutMs); ;) {
      let [nonce, json] = await Promise.all([
        this.#headers.readLatestState((header) => this.#state.getNonce(header, sender)),
        this.#rpc.fetchResult(method, [sender, "pending"]),
      ]);
      while (this.#sentNonces.getValue(formatNonceKey(sender, nonce))) nonce++;
      const claimedNonce = BigInt(parseAnswer(method, () => QUANTITY.parse(json, "result")));
      if (claimedNonce === nonce) return nonce;
      if (await backoff.waitForRetry()) continue;
      const advice =
        claimedNonce > nonce
          ? "wait until the transactions that were sent elsewhere are final"
          : "send the dropped transaction again";
      throw new ProviderError(
        "nonce_unknown",
        `the next nonce of ${sender} is ${nonce} by the final state and this provider's transactions, but ${claimedNonce} by the RPC server; ${advice}, or set the nonce`,
      );
    }
  }

  /** Also records the transaction, which its hash authenticates. */
  async #fetchClaimedHeight(hash: Hex): Promise<bigint | undefined> {
    const method = "eth_getTransactionByHash";
    const json = await this.#rpc.fetchResult(method, [hash]);
    if (json === null) return undefined;
    return parseAnswer(method, () => {
      const transaction = new Transaction(json, "transaction");
      requireMatch("the hash of the transaction", transaction.hash, hash);
      if (!this.#transactions.getValue(hash)) this.#transactions.setValue(hash, transaction);
      const { blockNumber = null } = parseObject(json, "transaction");
      if (blockNumber === null) return undefined;
      return BigInt(QUANTITY.parse(blockNumber, "transaction.blockNumber"));
    });
  }

  /** `nonce` is used in the state of `last`. */
  async #searchNonce(last: Header, sender: Hex, nonce: bigint): Promise<Inclusion> {
    const findInclusion = async (header: Header): Promise<Inclusion | undefined> =>
      (await this.#blocks.listInclusions(header)).find(
        ({ transaction }) =>
          transaction.fields.nonce === toQuantity(nonce) && transaction.getSender() === sender,
      );
    for await (const header of this.#headers.iterateHeaders(last, SEARCHED_BLOCK_COUNT)) {
      const inclusion = await findInclusion(header);
      if (inclusion) return inclusion;
    }
    const header = await this.#findFirstUse(last, sender, nonce);
    const inclusion = await findInclusion(header);
    if (inclusion) return inclusion;
    throw new ProviderError(
      "transaction_unknown",
      `nonce ${nonce} of ${sender} is used in block ${header.height} or earlier, but by no transaction that can be verified`,
    );
  }

  /** Returns the lowest verifiable header in whose state `nonce` is used. It is an exponential search. */
  async #findFirstUse(last: Header, sender: Hex, nonce: bigint): Promise<Header> {
    let [first, minHeight] = [last, this.#headers.getLowestHeight()];
    for (let distance = SEARCHED_BLOCK_COUNT; minHeight < first.height; distance *= 2n) {
      const height = selectMaximum(first.height - distance, (minHeight + first.height) / 2n);
      const header = await this.#headers.getHeader(height);
      if ((await this.#state.getNonce(header, sender)) > nonce) first = header;
      else minHeight = height + 1n;
    }
    return first;
  }
}

function formatNonceKey(sender: Hex, nonce: bigint): string {
  return `${sender}:${nonce}`;
}
