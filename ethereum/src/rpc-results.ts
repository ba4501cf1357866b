/** Validates the result of each JSON-RPC method that the services call. */
import { isHash } from "viem";

export interface RpcRequest {
  readonly method: string;
  readonly params?: readonly unknown[];
}

export function isValidResult({ method, params = [] }: RpcRequest, result: unknown): boolean {
  const [target] = params;
  const fields = Object(result);
  switch (method) {
    case "eth_getBlockByHash":
      return isHeader(fields) && fields.hash === target;
    case "eth_getBlockByNumber":
      return isHeader(fields) && (!isQuantity(target) || BigInt(fields.number) === BigInt(target));
    case "eth_getTransactionReceipt":
      return isHash(fields.blockHash) && fields.transactionHash === target;
    case "eth_call": {
      // Each function returns at least one word, and creation code at least one byte.
      const unitSize = Object(target).to ? 32 : 1;
      return isData(result) && result !== "0x" && (result.length / 2 - 1) % unitSize === 0;
    }
    case "eth_getLogs":
      return Array.isArray(result) && result.every((log) => isHash(Object(log).transactionHash));
    case "eth_getCode":
      return isData(result);
    case "eth_sendRawTransaction":
      return isData(result) && isHash(result);
    default:
      return isQuantity(result);
  }
}

export function isHeader(
  fields: Record<string, unknown>,
): fields is Record<"number" | "timestamp" | "hash" | "parentHash", string> {
  const { number, timestamp, hash, parentHash } = fields;
  return (
    [number, timestamp].every(isQuantity) &&
    [hash, parentHash].every((value) => isData(value) && isHash(value))
  );
}

function isQuantity(value: unknown): value is string {
  return typeof value === "string" && /^0x[0-9a-f]+$/i.test(value);
}

function isData(value: unknown): value is string {
  return value === "0x" || (isQuantity(value) && value.length % 2 === 0);
}
