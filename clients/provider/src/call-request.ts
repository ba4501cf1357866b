/** The transaction object of `eth_call` and `eth_estimateGas`. */
import {
  ADDRESS,
  BYTES,
  type Codec,
  FormatError,
  type Hex,
  parseObject,
  QUANTITY,
  RECIPIENT,
} from "./codec.ts";
import { ProviderError } from "./errors.ts";
import {
  ACCESS_LIST,
  type AccessList,
  AUTHORIZATION_LIST,
  type Authorization,
  HASH_LIST,
} from "./transaction.ts";

const ZERO_ADDRESS: Hex = `0x${"0".repeat(40)}`;
/** Libraries send these too. As in geth's `eth_call`, they do not affect the execution. */
const IGNORED_FIELDS = ["type", "nonce", "maxFeePerBlobGas", "blobs", "commitments", "proofs"];

export interface CallRequest {
  readonly from: Hex;
  readonly to: Hex | null;
  readonly data: Hex;
  readonly value: bigint;
  readonly gas: bigint | undefined;
  readonly chainId: bigint | undefined;
  /** Both are `gasPrice`, if that is given. */
  readonly maxFeePerGas: bigint;
  readonly maxPriorityFeePerGas: bigint;
  readonly accessList: AccessList;
  readonly authorizationList: readonly Authorization[];
  readonly blobVersionedHashes: Hex[];
}

export function parseCallRequest(json: unknown): CallRequest {
  const object = parseObject(json, "call");
  const unreadKeys = new Set(Object.keys(object).filter((key) => (object[key] ?? null) !== null));
  const readField = <Value>(key: string, codec: Codec<Value>): Value | undefined =>
    unreadKeys.delete(key) ? codec.parse(object[key], `call.${key}`) : undefined;
  const readInteger = (key: string): bigint | undefined => {
    const quantity = readField(key, QUANTITY);
    return quantity === undefined ? undefined : BigInt(quantity);
  };
  const [input, data] = [readField("input", BYTES), readField("data", BYTES)];
  if (input && data && input !== data) throw new FormatError("call.input differs from call.data");
  const gasPrice = readInteger("gasPrice");
  const request: CallRequest = {
    from: readField("from", ADDRESS) ?? ZERO_ADDRESS,
    to: readField("to", RECIPIENT) ?? null,
    data: input ?? data ?? "0x",
    value: readInteger("value") ?? 0n,
    gas: readInteger("gas"),
    chainId: readInteger("chainId"),
    maxFeePerGas: readInteger("maxFeePerGas") ?? gasPrice ?? 0n,
    maxPriorityFeePerGas: readInteger("maxPriorityFeePerGas") ?? gasPrice ?? 0n,
    accessList: readField("accessList", ACCESS_LIST) ?? [],
    authorizationList: readField("authorizationList", AUTHORIZATION_LIST) ?? [],
    blobVersionedHashes: readField("blobVersionedHashes", HASH_LIST) ?? [],
  };
  const unknownKey = [...unreadKeys].find((key) => !IGNORED_FIELDS.includes(key));
  if (unknownKey === undefined) return request;
  throw new ProviderError("unsupported_feature", `call.${unknownKey} is not supported`);
}
