import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { PelagicError } from "./errors.ts";

const MAX_UINT64 = 2n ** 64n - 1n;
/** The longest delay that `setTimeout` supports. */
export const MAX_TIMEOUT_MS = 2 ** 31 - 1;

/** Decodes hex in either case, with an optional `0x` prefix and surrounding whitespace. */
export function decodeHex(text: string, name: string): Uint8Array {
  try {
    return hexToBytes(text.trim().replace(/^0x/i, ""));
  } catch (cause) {
    throw new PelagicError("invalid_hex", `${name} is not an even number of hex digits`, { cause });
  }
}

/** Compares two hashes, each in either case and with or without `0x`, as Ethereum libraries return them. */
export function isSameHash(first: string, second: string): boolean {
  return bytesToHex(decodeHex(first, "first")) === bytesToHex(decodeHex(second, "second"));
}

/** Converts a bigint, a safe integer or a decimal string. An unsafe number may have been rounded. */
export function parseUint64(value: unknown, name: string): bigint {
  const isExact =
    typeof value === "bigint" ||
    Number.isSafeInteger(value) ||
    (typeof value === "string" && /^\d{1,20}$/.test(value));
  const integer = isExact ? BigInt(value as bigint | number | string) : -1n;
  if (integer < 0n || integer > MAX_UINT64) {
    throw new PelagicError(
      "invalid_argument",
      `${name} ${String(value)} is not an unsigned 64-bit integer (above 2^53, use a bigint or a string)`,
    );
  }
  return integer;
}

export function parseMilliseconds(
  value: number,
  name: string,
  minimum = 1,
  maximum = MAX_TIMEOUT_MS,
): number {
  if (typeof value === "number" && value >= minimum && value <= maximum) return value;
  throw new PelagicError(
    "invalid_argument",
    `${name} is ${value}, expected a number from ${minimum} to ${maximum}`,
  );
}

/** Returns `value[key]`, or undefined if the parsed JSON `value` is not an object. */
export function getProperty(value: unknown, key: string): unknown {
  return typeof value === "object" && value !== null ? Reflect.get(value, key) : undefined;
}
