/** The five transaction types: legacy, EIP-2930, EIP-1559, EIP-4844 and EIP-7702. */

import { RLP } from "@ethereumjs/rlp";
import { secp256k1 } from "@noble/curves/secp256k1.js";
import {
  ADDRESS,
  BYTES,
  type Codec,
  computeHash,
  createListCodec,
  createStructCodec,
  encodeEnvelope,
  FormatError,
  HASH,
  type Hex,
  padWord,
  parseObject,
  QUANTITY,
  RECIPIENT,
  type RlpItem,
  toBytes,
  toQuantity,
  type ValueOf,
} from "./codec.ts";
import { ProviderError } from "./errors.ts";
import type { Header } from "./header.ts";
import { selectMinimum } from "./integers.ts";
import { type RecoverKey, recoverInJavaScript, selectRecovery } from "./recovery.ts";
import { TimeSlice } from "./scheduling.ts";

const SIGNATURE = { yParity: QUANTITY, r: QUANTITY, s: QUANTITY };
const PAYLOAD = { gas: QUANTITY, to: RECIPIENT, value: QUANTITY, input: BYTES };
const AUTHORIZATION = createStructCodec({
  chainId: QUANTITY,
  address: ADDRESS,
  nonce: QUANTITY,
  ...SIGNATURE,
});
export const AUTHORIZATION_LIST = createListCodec(AUTHORIZATION);
export const HASH_LIST = createListCodec(HASH);
export const ACCESS_LIST = createListCodec(
  createStructCodec({ address: ADDRESS, storageKeys: HASH_LIST }),
);
const DYNAMIC_FEE_FIELDS = {
  chainId: QUANTITY,
  nonce: QUANTITY,
  maxPriorityFeePerGas: QUANTITY,
  maxFeePerGas: QUANTITY,
  ...PAYLOAD,
  accessList: ACCESS_LIST,
};
const CODECS: Record<Hex, Codec<unknown> | undefined> = {
  "0x0": createStructCodec({
    nonce: QUANTITY,
    gasPrice: QUANTITY,
    ...PAYLOAD,
    v: QUANTITY,
    r: QUANTITY,
    s: QUANTITY,
  }),
  "0x1": createStructCodec({
    chainId: QUANTITY,
    nonce: QUANTITY,
    gasPrice: QUANTITY,
    ...PAYLOAD,
    accessList: ACCESS_LIST,
    ...SIGNATURE,
  }),
  "0x2": createStructCodec({ ...DYNAMIC_FEE_FIELDS, ...SIGNATURE }),
  "0x3": createStructCodec({
    ...DYNAMIC_FEE_FIELDS,
    maxFeePerBlobGas: QUANTITY,
    blobVersionedHashes: HASH_LIST,
    ...SIGNATURE,
  }),
  "0x4": createStructCodec({
    ...DYNAMIC_FEE_FIELDS,
    authorizationList: AUTHORIZATION_LIST,
    ...SIGNATURE,
  }),
};
/** EIP-155: `v` is this, plus twice the chain id, plus the parity. */
const PROTECTED_V_OFFSET = 35n;
const AUTHORIZATION_PREFIX = "0x5";

export type AccessList = ValueOf<typeof ACCESS_LIST>;
export type Authorization = ValueOf<typeof AUTHORIZATION>;

/** The signed fields. Which of the optional ones are present depends on the type. */
interface TransactionFields {
  readonly chainId?: Hex;
  readonly nonce: Hex;
  readonly gasPrice?: Hex;
  readonly maxPriorityFeePerGas?: Hex;
  readonly maxFeePerGas?: Hex;
  readonly gas: Hex;
  readonly to: Hex | null;
  readonly value: Hex;
  readonly input: Hex;
  readonly accessList?: AccessList;
  readonly maxFeePerBlobGas?: Hex;
  readonly blobVersionedHashes?: Hex[];
  readonly authorizationList?: Authorization[];
  readonly v?: Hex;
  readonly yParity?: Hex;
  readonly r: Hex;
  readonly s: Hex;
}

/** A transaction in JSON-RPC form. The block's fields are null until it is final. */
export interface RpcTransaction extends TransactionFields {
  readonly type: Hex;
  readonly hash: Hex;
  readonly from: Hex;
  readonly blockHash: Hex | null;
  readonly blockNumber: Hex | null;
  readonly blockTimestamp: Hex | null;
  readonly transactionIndex: Hex | null;
}

export class Transaction {
  readonly type: Hex;
  readonly fields: TransactionFields;
  readonly encoded: Uint8Array;
  /** Computed from `encoded`. */
  readonly hash: Hex;
  #sender: Hex | undefined;

  /** Reads only the signed fields of a JSON-RPC transaction. */
  constructor(json: unknown, name: string) {
    const object = parseObject(json, name);
    this.type = QUANTITY.parse(object.type ?? "0x0", `${name}.type`);
    const codec = getCodec(this.type);
    object.yParity ??= object.v;
    this.fields = codec.parse(object, name) as TransactionFields;
    this.encoded = encodeEnvelope(this.type, codec.encode(this.fields));
    this.hash = computeHash(this.encoded);
  }

  /** Decodes the argument of `eth_sendRawTransaction`, which for type 3 also has the blobs. */
  static decodeRaw(bytes: Uint8Array, name: string): Transaction {
    const [firstByte = 0] = bytes;
    const type = toQuantity(firstByte < 0x80 ? firstByte : 0);
    let item: RlpItem;
    try {
      item = RLP.decode(bytes.subarray(type === "0x0" ? 0 : 1));
    } catch {
      throw new FormatError(`${name} is not valid RLP`);
    }
    const fields = getCodec(type).decode(Array.isArray(item[0]) ? item[0] : item);
    return new Transaction({ ...parseObject(fields, name), type }, name);
  }

  /** Returns undefined for a legacy transaction without replay protection. */
  getChainId(): Hex | undefined {
    const { chainId, v = "0x0" } = this.fields;
    if (BigInt(v) < PROTECTED_V_OFFSET) return chainId;
    return toQuantity((BigInt(v) - PROTECTED_V_OFFSET) / 2n);
  }

  /** Recovers the sender on the first call, since that costs more than all other checks. */
  getSender(recoverKey = recoverInJavaScript): Hex {
    this.#sender ??= this.#recoverSender(recoverKey);
    if (this.#sender) return this.#sender;
    throw new FormatError(`the signature of transaction ${this.hash} is invalid`);
  }

  /** Returns the price of gas in the block of `header`, or the highest possible one without it. */
  computeGasPrice(header?: Header): bigint {
    const { gasPrice = "0x0", maxFeePerGas = gasPrice, maxPriorityFeePerGas } = this.fields;
    if (!header || maxPriorityFeePerGas === undefined) return BigInt(maxFeePerGas);
    const price = BigInt(header.fields.baseFeePerGas ?? 0) + BigInt(maxPriorityFeePerGas);
    return selectMinimum(price, BigInt(maxFeePerGas));
  }

  formatJson(position?: { readonly header: Header; readonly index: number }): RpcTransaction {
    return {
      ...this.fields,
      type: this.type,
      hash: this.hash,
      from: this.getSender(),
      chainId: this.getChainId(),
      v: this.fields.v ?? this.fields.yParity,
      gasPrice: toQuantity(this.computeGasPrice(position?.header)),
      blockHash: position?.header.hash ?? null,
      blockNumber: position?.header.fields.number ?? null,
      blockTimestamp: position?.header.fields.timestamp ?? null,
      transactionIndex: position ? toQuantity(position.index) : null,
    };
  }

  #recoverSender(recoverKey: RecoverKey): Hex | undefined {
    const { v, yParity = "0x0", r, s } = this.fields;
    const items = (getCodec(this.type).encode(this.fields) as RlpItem[]).slice(0, -3);
    const chainId = this.getChainId();
    if (v !== undefined && chainId !== undefined)
      items.push(...[chainId, "0x0" as const, "0x0" as const].map(QUANTITY.encode));
    const parity = v === undefined ? BigInt(yParity) : (BigInt(v) + 1n) % 2n;
    return recoverAddress(encodeEnvelope(this.type, items), parity, r, s, recoverKey);
  }
}

/** Prepares `getSender` of each of `transactions`, without blocking the event loop. */
export async function recoverSenders(transactions: readonly Transaction[]): Promise<void> {
  const recoverKey = await selectRecovery(transactions.length);
  const timeSlice = new TimeSlice();
  for (const transaction of transactions) {
    transaction.getSender(recoverKey);
    await timeSlice.yieldIfExpired();
  }
}

/** Returns the account that signed `authorization`, or undefined if EIP-7702 skips it. */
export function recoverAuthority(authorization: Authorization): Hex | undefined {
  const { yParity, r, s } = authorization;
  if (BigInt(s) > secp256k1.Point.Fn.ORDER / 2n) return undefined;
  const items = (AUTHORIZATION.encode(authorization) as RlpItem[]).slice(0, -3);
  return recoverAddress(encodeEnvelope(AUTHORIZATION_PREFIX, items), BigInt(yParity), r, s);
}

/** Returns the address of the last 20 bytes of the hash of `bytes`. */
export function deriveAddress(bytes: Uint8Array): Hex {
  return `0x${computeHash(bytes).slice(-40)}`;
}

function recoverAddress(
  message: Uint8Array,
  parity: bigint,
  r: Hex,
  s: Hex,
  recoverKey = recoverInJavaScript,
): Hex | undefined {
  if (parity > 1n) return undefined;
  const signature = toBytes(`${padWord(r)}${padWord(s).slice(2)}`);
  const key = recoverKey(signature, parity === 0n ? 0 : 1, toBytes(computeHash(message)));
  return key && deriveAddress(key.subarray(1));
}

function getCodec(type: Hex): Codec<unknown> {
  const codec = CODECS[type];
  if (codec) return codec;
  const message = `transaction type ${type} is not one of Ethereum's types 0x0 to 0x4`;
  throw new ProviderError("unsupported_feature", message);
}
