/** The block parameter of a method: a number, a tag, a hash, or an EIP-1898 object. */
import { FormatError, HASH, type Hex, parseObject, QUANTITY } from "./codec.ts";
import { ProviderError } from "./errors.ts";
import type { Header } from "./header.ts";
import type { FinalHeaders } from "./headers.ts";

const HASH_LENGTH = 66;

export type BlockSelector = bigint | "latest" | { readonly hash: Hex };

export function parseBlockSelector(json: unknown, name = "block"): BlockSelector {
  if (typeof json === "object" && json !== null) {
    const { blockHash, blockNumber } = parseObject(json, name);
    if ((blockHash === undefined) === (blockNumber === undefined))
      throw new FormatError(`${name} needs either blockHash or blockNumber`);
    if (blockHash === undefined) return parseHeight(blockNumber, `${name}.blockNumber`);
    return { hash: HASH.parse(blockHash, `${name}.blockHash`) };
  }
  const isHash = typeof json === "string" && json.length === HASH_LENGTH;
  return isHash ? { hash: HASH.parse(json, name) } : parseHeight(json, name);
}

/** `latest`, `safe` and `finalized` all name the latest final block, which is also the default. */
export function parseHeight(json: unknown, name: string): bigint | "latest" {
  const tag = json ?? "latest";
  if (tag === "latest" || tag === "safe" || tag === "finalized") return "latest";
  if (tag === "pending")
    throw new ProviderError("not_final", `${name} is pending, which cannot be verified`);
  return tag === "earliest" ? 0n : BigInt(QUANTITY.parse(tag, name));
}

export function resolveHeader(headers: FinalHeaders, selector: BlockSelector): Promise<Header> {
  if (selector === "latest") return headers.fetchLatestHeader();
  if (typeof selector === "bigint") return headers.getHeader(selector);
  return headers.getHeaderByHash(selector.hash);
}
