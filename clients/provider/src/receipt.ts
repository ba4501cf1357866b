/** Receipts and logs. What the receipt trie omits is computed from the block, never copied. */
import { RLP } from "@ethereumjs/rlp";
import {
  ADDRESS,
  BLOOM,
  BYTES,
  createListCodec,
  createStructCodec,
  encodeEnvelope,
  FormatError,
  HASH,
  type Hex,
  parseObject,
  QUANTITY,
  type RlpItem,
  toBytes,
  toQuantity,
  type ValueOf,
} from "./codec.ts";
import type { Header } from "./header.ts";
import { deriveAddress, HASH_LIST, type Transaction } from "./transaction.ts";

const GAS_PER_BLOB = 131_072;
const MAX_TYPE = 0x7f;
const LOG = createStructCodec({ address: ADDRESS, topics: HASH_LIST, data: BYTES });
const RECEIPT = createStructCodec({
  cumulativeGasUsed: QUANTITY,
  logsBloom: BLOOM,
  logs: createListCodec(LOG),
});

export type Log = ValueOf<typeof LOG>;
/** Before Byzantium, a receipt had a state root instead of a status. */
type Outcome = { readonly status?: Hex; readonly root?: Hex };

export interface Receipt extends ValueOf<typeof RECEIPT> {
  readonly outcome: Outcome;
  readonly encoded: Uint8Array;
  readonly gasUsed: bigint;
  /** The index in the block of the first log. */
  readonly firstLogIndex: number;
}

/** A transaction of a final block. */
export interface Inclusion {
  readonly header: Header;
  readonly index: number;
  readonly transaction: Transaction;
}

interface RpcPosition {
  readonly blockHash: Hex;
  readonly blockNumber: Hex;
  readonly transactionHash: Hex;
  readonly transactionIndex: Hex;
}

export interface RpcLog extends Log, RpcPosition {
  readonly blockTimestamp: Hex;
  readonly logIndex: Hex;
  readonly removed: false;
}

export interface RpcReceipt extends Outcome, RpcPosition {
  readonly type: Hex;
  readonly from: Hex;
  readonly to: Hex | null;
  readonly contractAddress: Hex | null;
  readonly cumulativeGasUsed: Hex;
  readonly gasUsed: Hex;
  readonly effectiveGasPrice: Hex;
  readonly blobGasUsed?: Hex;
  readonly logsBloom: Hex;
  readonly logs: RpcLog[];
}

/** Reads the fields that the receipt trie holds. `previous` is the preceding receipt of the block. */
export function parseReceipt(json: unknown, name: string, previous?: Receipt): Receipt {
  const object = parseObject(json, name);
  const type = QUANTITY.parse(object.type ?? "0x0", `${name}.type`);
  if (Number(type) > MAX_TYPE) throw new FormatError(`${name}.type exceeds ${MAX_TYPE}`);
  const fields = RECEIPT.parse(object, name);
  const [outcome, outcomeItem] = parseOutcome(object, name);
  return {
    ...fields,
    outcome,
    encoded: encodeEnvelope(type, [outcomeItem, ...(RECEIPT.encode(fields) as RlpItem[])]),
    gasUsed: BigInt(fields.cumulativeGasUsed) - BigInt(previous?.cumulativeGasUsed ?? 0),
    firstLogIndex: previous ? previous.firstLogIndex + previous.logs.length : 0,
  };
}

function parseOutcome(object: Record<string, unknown>, name: string): [Outcome, RlpItem] {
  if ((object.status ?? null) === null) {
    const root = HASH.parse(object.root, `${name}.root`);
    return [{ root }, HASH.encode(root)];
  }
  const status = QUANTITY.parse(object.status, `${name}.status`);
  if (Number(status) > 1) throw new FormatError(`${name}.status is neither 0x0 nor 0x1`);
  return [{ status }, QUANTITY.encode(status)];
}

export function formatLogs(inclusion: Inclusion, receipt: Receipt): RpcLog[] {
  const position = formatPosition(inclusion);
  return receipt.logs.map((log, offset) => ({
    ...log,
    ...position,
    blockTimestamp: inclusion.header.fields.timestamp,
    logIndex: toQuantity(receipt.firstLogIndex + offset),
    removed: false,
  }));
}

export function formatReceipt(inclusion: Inclusion, receipt: Receipt): RpcReceipt {
  const { header, transaction } = inclusion;
  const { to, nonce, blobVersionedHashes } = transaction.fields;
  const from = transaction.getSender();
  return {
    ...formatPosition(inclusion),
    ...receipt.outcome,
    type: transaction.type,
    from,
    to,
    contractAddress: to ? null : deriveAddress(RLP.encode([toBytes(from), BigInt(nonce)])),
    cumulativeGasUsed: receipt.cumulativeGasUsed,
    gasUsed: toQuantity(receipt.gasUsed),
    effectiveGasPrice: toQuantity(transaction.computeGasPrice(header)),
    blobGasUsed: blobVersionedHashes && toQuantity(GAS_PER_BLOB * blobVersionedHashes.length),
    logsBloom: receipt.logsBloom,
    logs: formatLogs(inclusion, receipt),
  };
}

function formatPosition({ header, index, transaction }: Inclusion): RpcPosition {
  return {
    blockHash: header.hash,
    blockNumber: header.fields.number,
    transactionHash: transaction.hash,
    transactionIndex: toQuantity(index),
  };
}
