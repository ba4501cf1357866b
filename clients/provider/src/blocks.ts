/** The bodies and receipts of final blocks, each verified whole against the header's roots. */
import { RLP } from "@ethereumjs/rlp";
import { Cache } from "./cache.ts";
import {
  ADDRESS,
  createListCodec,
  createStructCodec,
  parseAnswer,
  parseArray,
  parseObject,
  QUANTITY,
  type RlpItem,
  toQuantity,
  type ValueOf,
} from "./codec.ts";
import { hasReason, ProviderError, requireMatch } from "./errors.ts";
import type { Header } from "./header.ts";
import {
  formatReceipt,
  type Inclusion,
  parseReceipt,
  type Receipt,
  type RpcReceipt,
} from "./receipt.ts";
import type { RpcClient } from "./rpc.ts";
import { recoverSenders, Transaction } from "./transaction.ts";
import { buildListTrie, EMPTY_ROOT } from "./trie.ts";

/** Of each cache, in bytes of memory, as `estimateSize` counts them. */
const CACHE_SIZE = 32 << 20;
const EMPTY_UNCLES_HASH = "0x1dcc4de8dec75d7aab85b567b6ccd41ad312451b948a7413f0a142fd40d49347";
const WITHDRAWAL = createStructCodec({
  index: QUANTITY,
  validatorIndex: QUANTITY,
  address: ADDRESS,
  amount: QUANTITY,
});
const WITHDRAWAL_LIST = createListCodec(WITHDRAWAL);

interface Body {
  readonly transactions: readonly Transaction[];
  readonly withdrawals: ValueOf<typeof WITHDRAWAL_LIST> | undefined;
}

export class FinalBlocks {
  readonly #rpc: RpcClient;
  readonly #bodies = new Cache<Body>(CACHE_SIZE, (body) => estimateSize(body.transactions));
  readonly #receipts = new Cache<readonly Receipt[]>(CACHE_SIZE, estimateSize);

  constructor(rpc: RpcClient) {
    this.#rpc = rpc;
  }

  async listInclusions(header: Header): Promise<Inclusion[]> {
    if (header.fields.transactionsRoot === EMPTY_ROOT) return [];
    const { transactions } = await this.#getBody(header);
    return transactions.map((transaction, index) => ({ header, index, transaction }));
  }

  async listReceipts(header: Header): Promise<readonly Receipt[]> {
    const { receiptsRoot } = header.fields;
    if (receiptsRoot === EMPTY_ROOT) return [];
    return this.#receipts.getOrLoad(header.hash, async () => {
      const json = await this.#fetchReceipts(header);
      const receipts: Receipt[] = [];
      parseAnswer("eth_getBlockReceipts", () => {
        for (const [index, item] of parseArray(json, "receipts").entries())
          receipts.push(parseReceipt(item, `receipts[${index}]`, receipts.at(-1)));
      });
      const { root } = buildListTrie(receipts.map(({ encoded }) => encoded));
      requireMatch(`the receiptsRoot of block ${header.height}`, root, receiptsRoot);
      return receipts;
    });
  }

  async getReceiptJson(inclusion: Inclusion): Promise<RpcReceipt> {
    const receipts = await this.listReceipts(inclusion.header);
    return formatReceipt(inclusion, receipts[inclusion.index] as Receipt);
  }

  async listReceiptsJson(header: Header): Promise<RpcReceipt[]> {
    const [inclusions, receipts] = await Promise.all([
      this.listInclusions(header),
      this.listReceipts(header),
    ]);
    await recoverSenders(inclusions.map(({ transaction }) => transaction));
    return inclusions.map((inclusion, index) =>
      formatReceipt(inclusion, receipts[index] as Receipt),
    );
  }

  async getBlockJson(header: Header, includesTransactions: boolean): Promise<object> {
    if (header.fields.sha3Uncles !== EMPTY_UNCLES_HASH)
      throw new ProviderError("unsupported_feature", `block ${header.height} has uncles`);
    const body = await this.#getBody(header);
    if (includesTransactions) await recoverSenders(body.transactions);
    const transactions = body.transactions.map((transaction, index) =>
      includesTransactions ? transaction.formatJson({ header, index }) : transaction.hash,
    );
    const { fields, hash } = header;
    const size = toQuantity(encodeBlock(header, body).length);
    return { ...fields, hash, size, transactions, uncles: [], withdrawals: body.withdrawals };
  }

  #getBody(header: Header): Promise<Body> {
    return this.#bodies.getOrLoad(header.hash, async () => {
      const { transactionsRoot, withdrawalsRoot } = header.fields;
      if (transactionsRoot === EMPTY_ROOT && (withdrawalsRoot ?? EMPTY_ROOT) === EMPTY_ROOT)
        return { transactions: [], withdrawals: withdrawalsRoot && [] };
      const method = "eth_getBlockByHash";
      const nullMessage = describeMissing("body", header);
      const json = await this.#rpc.fetchResult(method, [header.hash, true], nullMessage);
      return parseAnswer(method, () => verifyBody(header, json));
    });
  }

  async #fetchReceipts(header: Header): Promise<unknown> {
    const nullMessage = describeMissing("receipts", header);
    try {
      return await this.#rpc.fetchResult("eth_getBlockReceipts", [header.hash], nullMessage);
    } catch (error) {
      if (!hasReason(error, "rpc_method_missing")) throw error;
      return Promise.all(
        (await this.listInclusions(header)).map(({ transaction }) =>
          this.#rpc.fetchResult("eth_getTransactionReceipt", [transaction.hash], nullMessage),
        ),
      );
    }
  }
}

function verifyBody({ height, fields }: Header, json: unknown): Body {
  const block = parseObject(json, "block");
  const transactions = parseArray(block.transactions, "block.transactions").map(
    (item, index) => new Transaction(item, `block.transactions[${index}]`),
  );
  const { root } = buildListTrie(transactions.map(({ encoded }) => encoded));
  requireMatch(`the transactionsRoot of block ${height}`, root, fields.transactionsRoot);
  if (!fields.withdrawalsRoot) return { transactions, withdrawals: undefined };
  const withdrawals = WITHDRAWAL_LIST.parse(block.withdrawals, "block.withdrawals");
  const trie = buildListTrie(withdrawals.map((item) => RLP.encode(WITHDRAWAL.encode(item))));
  requireMatch(`the withdrawalsRoot of block ${height}`, trie.root, fields.withdrawalsRoot);
  return { transactions, withdrawals };
}

function encodeBlock(header: Header, { transactions, withdrawals }: Body): Uint8Array {
  const items: RlpItem[] = [
    RLP.decode(header.encoded),
    transactions.map(({ type, encoded }) => (type === "0x0" ? RLP.decode(encoded) : encoded)),
    [],
  ];
  if (withdrawals) items.push(WITHDRAWAL_LIST.encode(withdrawals));
  return RLP.encode(items);
}

function describeMissing(part: string, { height }: Header): string {
  return `the RPC server lacks the ${part} of block ${height}: it is behind, or has pruned its history`;
}

/** Each item is kept as bytes and as hex, in several objects. */
function estimateSize(items: readonly { encoded: Uint8Array }[]): number {
  return items.reduce((size, { encoded }) => size + 3 * encoded.length + 1024, 4096);
}
