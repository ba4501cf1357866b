/**
 * Converts between JSON-RPC values and RLP items.
 *
 * Invariant: a parsed value is canonical, has no unknown field, and is determined by its RLP item.
 * So a hash that authenticates the item authenticates every part of the value.
 */
import { RLP } from "@ethereumjs/rlp";
import { keccak_256 } from "@noble/hashes/sha3.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { ProviderError } from "./errors.ts";

export type Hex = `0x${string}`;
export type RlpItem = Uint8Array | RlpItem[];

/** A value has the wrong form. The caller knows whether a server or the application is at fault. */
export class FormatError extends Error {}

export interface Codec<Value> {
  /** Validates and normalizes `json`. `name` identifies it in a `FormatError`. */
  parse(json: unknown, name: string): Value;
  encode(value: Value): RlpItem;
  /** Returns the JSON form of `item`, which still needs `parse`. */
  decode(item: RlpItem | undefined): unknown;
}

export type ValueOf<Type> = Type extends Codec<infer Value> ? Value : never;

export function toHex(bytes: Uint8Array): Hex {
  return `0x${bytesToHex(bytes)}`;
}

export function toBytes(hex: Hex): Uint8Array {
  return hexToBytes(hex.length % 2 === 0 ? hex.slice(2) : `0${hex.slice(2)}`);
}

export function toQuantity(value: bigint | number): Hex {
  return `0x${value.toString(16)}`;
}

export function padWord(quantity: Hex): Hex {
  return `0x${quantity.slice(2).padStart(64, "0")}`;
}

export function computeHash(bytes: Uint8Array): Hex {
  return toHex(keccak_256(bytes));
}

/** Returns the EIP-2718 envelope of a transaction or receipt. Type 0 has no prefix. */
export function encodeEnvelope(type: Hex, item: RlpItem): Uint8Array {
  const payload = RLP.encode(item);
  if (type === "0x0") return payload;
  const envelope = new Uint8Array(payload.length + 1);
  envelope[0] = Number(type);
  envelope.set(payload, 1);
  return envelope;
}

/** Runs `parseValue` on a server's answer to `method`. */
export function parseAnswer<Value>(method: string, parseValue: () => Value): Value {
  try {
    return parseValue();
  } catch (error) {
    if (!(error instanceof FormatError)) throw error;
    const message = `the RPC server's answer to ${method} is malformed: ${error.message}`;
    throw new ProviderError("verification_failed", message);
  }
}

export function parseObject(json: unknown, name: string): Record<string, unknown> {
  if (typeof json === "object" && json !== null && !Array.isArray(json)) return { ...json };
  throw new FormatError(`${name} is not an object`);
}

export function parseArray(json: unknown, name: string): unknown[] {
  if (Array.isArray(json)) return json;
  throw new FormatError(`${name} is not an array`);
}

export const QUANTITY: Codec<Hex> = {
  parse(json, name) {
    if (typeof json === "string" && /^0x[0-9a-f]{1,64}$/i.test(json))
      return toQuantity(BigInt(json));
    throw new FormatError(`${name} is not 0x and 1 to 64 hex digits`);
  },
  encode: (value) => toBytes(value === "0x0" ? "0x" : value),
  decode: (item) => item instanceof Uint8Array && `0x${bytesToHex(item) || "0"}`,
};

/** Returns the codec of `size` bytes, or of any number of bytes. */
export function createBytesCodec(size?: number): Codec<Hex> {
  const expected = size === undefined ? "an even number of" : 2 * size;
  return {
    parse(json, name) {
      if (typeof json === "string" && /^0x[0-9a-f]*$/i.test(json)) {
        const hasSize = size === undefined ? json.length % 2 === 0 : json.length === 2 + 2 * size;
        if (hasSize) return json.toLowerCase() as Hex;
      }
      throw new FormatError(`${name} is not 0x and ${expected} hex digits`);
    },
    encode: toBytes,
    decode: (item) => item instanceof Uint8Array && toHex(item),
  };
}

export const BYTES = createBytesCodec();
export const ADDRESS = createBytesCodec(20);
export const HASH = createBytesCodec(32);
export const BLOOM = createBytesCodec(256);

/** An address, or null for a contract creation. */
export const RECIPIENT: Codec<Hex | null> = {
  parse: (json, name) => (json === null || json === undefined ? null : ADDRESS.parse(json, name)),
  encode: (value) => toBytes(value ?? "0x"),
  decode: (item) => (item?.length === 0 ? null : ADDRESS.decode(item)),
};

export function createListCodec<Value>(element: Codec<Value>): Codec<Value[]> {
  return {
    parse: (json, name) =>
      parseArray(json, name).map((value, index) => element.parse(value, `${name}[${index}]`)),
    encode: (values) => values.map(element.encode),
    decode: (item) => Array.isArray(item) && item.map(element.decode),
  };
}

/** The order of the keys of `fields` is their order in RLP. */
export function createStructCodec<Fields extends Record<string, Codec<unknown>>>(
  fields: Fields,
): Codec<{ [Key in keyof Fields]: ValueOf<Fields[Key]> }> {
  const entries = Object.entries(fields);
  return {
    parse(json, name) {
      const object = parseObject(json, name);
      const value: Record<string, unknown> = {};
      for (const [key, field] of entries) value[key] = field.parse(object[key], `${name}.${key}`);
      return value as never;
    },
    encode: (value) => entries.map(([key, field]) => field.encode(value[key])),
    decode: (item) =>
      Array.isArray(item) &&
      Object.fromEntries(entries.map(([key, field], index) => [key, field.decode(item[index])])),
  };
}
