/** The JSON-RPC methods. Each validates its parameters before it sends a request. */

import {
  type BlockSelector,
  parseBlockSelector,
  parseHeight,
  resolveHeader,
} from "./block-selector.ts";
import { parseCallRequest } from "./call-request.ts";
import {
  ADDRESS,
  BYTES,
  FormatError,
  HASH,
  padWord,
  parseObject,
  QUANTITY,
  toHex,
  toQuantity,
} from "./codec.ts";
import { waitForFinalReceipt } from "./deposits.ts";
import { ProviderError } from "./errors.ts";
import { suggestGasPrice, suggestPriorityFee } from "./fees.ts";
import { type FilterStore, InstalledFilters, type RequestOptions } from "./filters.ts";
import type { FinalChain } from "./final-chain.ts";
import type { Header } from "./header.ts";
import { selectMaximum } from "./integers.ts";
import { proveLog } from "./log-proof.ts";
import { collectLogs, LogFilter } from "./logs.ts";
import type { Inclusion } from "./receipt.ts";

/** A `bigint` in the result becomes a quantity. */
export type Method = (params: unknown[], options: RequestOptions) => Promise<unknown>;

export function createMethods(chain: FinalChain, filterStore?: FilterStore): Map<string, Method> {
  return new Map(
    Object.entries({
      ...createChainMethods(chain),
      ...createBlockMethods(chain, "Number", (json) => parseHeight(json, "block")),
      ...createBlockMethods(chain, "Hash", (json) => ({ hash: HASH.parse(json, "block") })),
      ...createStateMethods(chain),
      ...createTransactionMethods(chain),
      ...createLogMethods(chain, filterStore),
    }),
  );
}

function createChainMethods({ headers, blocks, rules }: FinalChain): Record<string, Method> {
  return {
    eth_accounts: async () => [],
    eth_chainId: () => rules.getChainId(),
    net_version: async () => String(await rules.getChainId()),
    web3_clientVersion: async () => "pelagic-provider",
    eth_blockNumber: () => headers.fetchLatestHeight(),
    eth_maxPriorityFeePerGas: async () =>
      suggestPriorityFee(headers, blocks, await headers.fetchLatestHeader()),
    async eth_gasPrice() {
      const latest = await headers.fetchLatestHeader();
      return suggestGasPrice(latest, await suggestPriorityFee(headers, blocks, latest));
    },
  };
}

function createBlockMethods(
  { headers, blocks }: FinalChain,
  suffix: "Number" | "Hash",
  parseSelector: (json: unknown) => BlockSelector,
): Record<string, Method> {
  const getHeader = (json: unknown): Promise<Header> => resolveHeader(headers, parseSelector(json));
  return {
    async [`eth_getBlockBy${suffix}`]([block, includesTransactions = false]: unknown[]) {
      if (typeof includesTransactions !== "boolean")
        throw new FormatError("the second parameter is not a boolean");
      return blocks.getBlockJson(await getHeader(block), includesTransactions);
    },
    async [`eth_getBlockTransactionCountBy${suffix}`]([block]: unknown[]) {
      return toQuantity((await blocks.listInclusions(await getHeader(block))).length);
    },
    async [`eth_getTransactionByBlock${suffix}AndIndex`]([block, indexJson]: unknown[]) {
      const index = Number(QUANTITY.parse(indexJson, "index"));
      return formatInclusion((await blocks.listInclusions(await getHeader(block)))[index]);
    },
  };
}

function createStateMethods(chain: FinalChain): Record<string, Method> {
  const { headers, state, transactions } = chain;

  async function readAt<Result>(block: unknown, readState: (header: Header) => Promise<Result>) {
    const selector = parseBlockSelector(block);
    if (selector === "latest") return headers.readLatestState(readState);
    return readState(await resolveHeader(headers, selector));
  }

  function createCallMethod(name: "runCall" | "estimateGas"): Method {
    return async ([call, block, ...overrides]) => {
      if (overrides.some((value) => Object.keys(value ?? {}).length > 0)) {
        const message = "state and block overrides are not supported";
        throw new ProviderError("unsupported_feature", message);
      }
      const request = parseCallRequest(call);
      const calls = await import("./evm/calls.ts");
      return readAt<unknown>(block, (header) => calls[name](chain, header, request));
    };
  }

  return {
    async eth_getBalance([account, block]) {
      const address = ADDRESS.parse(account, "address");
      return (await readAt(block, (header) => state.getAccount(header, address))).balance;
    },
    eth_getTransactionCount([account, block]) {
      const address = ADDRESS.parse(account, "address");
      if (block === "pending") return transactions.getPendingNonce(address);
      return readAt(block, (header) => state.getNonce(header, address));
    },
    eth_getCode([account, block]) {
      const address = ADDRESS.parse(account, "address");
      return readAt(block, (header) => state.getCode(header, address));
    },
    async eth_getStorageAt([account, position, block]) {
      const address = ADDRESS.parse(account, "address");
      const slot = padWord(QUANTITY.parse(position, "slot"));
      return padWord(await readAt(block, (header) => state.getSlot(header, address, slot)));
    },
    eth_call: createCallMethod("runCall"),
    eth_estimateGas: createCallMethod("estimateGas"),
  };
}

function createTransactionMethods(chain: FinalChain): Record<string, Method> {
  const { headers, blocks, transactions } = chain;
  const lookUpHash = (json: unknown) => transactions.lookUpHash(HASH.parse(json, "hash"));
  return {
    eth_sendRawTransaction: ([raw]) =>
      transactions.sendTransaction(BYTES.parse(raw, "transaction")),
    async eth_getTransactionByHash([hash]) {
      const lookup = await lookUpHash(hash);
      if (lookup.status === "final") return formatInclusion(lookup.inclusion);
      return lookup.status === "pending" ? lookup.transaction.formatJson() : null;
    },
    async eth_getRawTransactionByHash([hash]) {
      const lookup = await lookUpHash(hash);
      if (lookup.status === "replaced") return null;
      return toHex((lookup.status === "final" ? lookup.inclusion : lookup).transaction.encoded);
    },
    async eth_getTransactionBySenderAndNonce([account, nonceJson]) {
      const sender = ADDRESS.parse(account, "sender");
      const nonce = BigInt(QUANTITY.parse(nonceJson, "nonce"));
      return formatInclusion(await transactions.lookUpNonce(sender, nonce));
    },
    async eth_getTransactionReceipt([hash]) {
      const lookup = await lookUpHash(hash);
      return lookup.status === "final" ? blocks.getReceiptJson(lookup.inclusion) : null;
    },
    async debug_getRawHeader([block]) {
      return toHex((await resolveHeader(headers, parseBlockSelector(block))).encoded);
    },
    async eth_getBlockReceipts([block]) {
      return blocks.listReceiptsJson(await resolveHeader(headers, parseBlockSelector(block)));
    },
    pelagic_waitForFinalReceipt: ([hash], { signal }) =>
      waitForFinalReceipt(chain, HASH.parse(hash, "hash"), { signal }),
  };
}

function createLogMethods(chain: FinalChain, filterStore?: FilterStore): Record<string, Method> {
  const { headers, blocks } = chain;
  const filters = new InstalledFilters(chain, filterStore);

  async function resolveRange(filter: Record<string, unknown>): Promise<[bigint, bigint]> {
    const { blockHash, fromBlock, toBlock } = filter;
    if ((blockHash ?? null) !== null) {
      if (fromBlock ?? toBlock)
        throw new FormatError("filter.blockHash excludes fromBlock and toBlock");
      const { height } = await headers.getHeaderByHash(HASH.parse(blockHash, "filter.blockHash"));
      return [height, height];
    }
    const from = parseHeight(fromBlock, "filter.fromBlock");
    const to = parseHeight(toBlock, "filter.toBlock");
    if (from !== "latest" && to !== "latest") return [from, to];
    const latest = await headers.fetchLatestHeight();
    if (from === "latest") return [latest, to === "latest" ? latest : to];
    // A range that starts above the latest final block is `not_final`, not invalid.
    return [from, selectMaximum(from, latest)];
  }

  return {
    async eth_getLogs([json]) {
      const object = parseObject(json, "filter");
      const filter = new LogFilter(object);
      return collectLogs(headers, blocks, filter, ...(await resolveRange(object)));
    },
    eth_newFilter: ([json]) => filters.installFilter(parseObject(json, "filter")),
    eth_getFilterChanges: ([id], options) => filters.pollFilter(QUANTITY.parse(id, "id"), options),
    eth_uninstallFilter: ([id]) => filters.uninstallFilter(QUANTITY.parse(id, "id")),
    pelagic_proveLog: ([hash, logIndex]) =>
      proveLog(chain, HASH.parse(hash, "hash"), BigInt(QUANTITY.parse(logIndex, "logIndex"))),
  };
}

function formatInclusion(inclusion: Inclusion | undefined): object | null {
  return inclusion?.transaction.formatJson(inclusion) ?? null;
}
