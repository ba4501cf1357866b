/** Falsifies one JSON-RPC reply, in a way that a seed determines. The result stays well-formed. */
import { keccak256, numberToHex } from "viem";
import { sendJson } from "../../clients/test-support/mock-server.ts";
import { type Behavior, forwardRequest, type RpcRequest } from "./provider.ts";

const HEADER_FIELDS = ["hash", "parentHash", "number", "timestamp"] as const;
/** The seeds from 0 up to this count give each header field each kind of change. */
export const FALSIFICATION_COUNT = 2 * HEADER_FIELDS.length;

/** Returns `result` with one header field changed, or one quantity or word of data. */
export function falsifyResult(result: unknown, seed: number): unknown {
  if (typeof result === "string") return falsifyHex(result, seed);
  if (!Object(result).parentHash) return null;
  const field = HEADER_FIELDS[Math.floor(seed / 2) % HEADER_FIELDS.length] as string;
  return { ...Object(result), [field]: falsifyHex(Object(result)[field], seed) };
}

function falsifyHex(value: string, seed: number): string {
  if (value === "0x") return "0x00";
  if (value.length < 66) return numberToHex(BigInt(value) + (seed % 2 ? 1n : 1_000_000n));
  const wordIndex = Number(BigInt(keccak256(numberToHex(seed))) % BigInt((value.length - 2) >> 6));
  const digitIndex = 2 + 64 * wordIndex + 63;
  const digit = (Number.parseInt(value.charAt(digitIndex), 16) ^ 1).toString(16);
  return value.slice(0, digitIndex) + digit + value.slice(digitIndex + 1);
}

/** Falsifies the reply to the selected request with `requestIndex`, or makes it null, and forwards all others. */
export function createFalseReply(
  requestIndex: number,
  seed: number | "null",
  isSelected: (request: RpcRequest) => boolean = () => true,
): Behavior & { hasFalsified: () => boolean } {
  let requestCount = 0;
  const behavior: Behavior = async (exchange) => {
    if (!isSelected(exchange.request) || requestCount++ !== requestIndex)
      return forwardRequest(exchange);
    const reply = await exchange.callBackend();
    sendJson(exchange.response, {
      ...reply,
      result: seed === "null" ? null : falsifyResult(reply.result, seed),
    });
  };
  return Object.assign(behavior, { hasFalsified: () => requestCount > requestIndex });
}
