import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { GroupKey } from "./bls.ts";
import { decodeHex, getProperty, parseUint64 } from "./encoding.ts";
import { PelagicError } from "./errors.ts";

const MAX_CHAIN_ID_SIZE = 64;

/** The contents of `anchor.json`. */
export interface TrustAnchorJson {
  readonly chain_id: string;
  readonly group_public_key: string;
  readonly first_height: number | bigint | string;
  readonly epoch_length: number | bigint | string;
}

/** All that a client trusts. Valid by construction, and constant for the life of the chain. */
export class TrustAnchor {
  readonly chainId: string;
  readonly chainIdHash: Uint8Array;
  readonly groupKey: GroupKey;
  readonly firstHeight: bigint;
  readonly epochLength: bigint;
  /** 32 hex digits that identify the anchor. High-water marks are stored under this key. */
  readonly fingerprint: string;

  /** Validates `source`: the text of `anchor.json`, or its parsed contents. */
  constructor(source: string | TrustAnchorJson) {
    try {
      const json: unknown = typeof source === "string" ? parseAnchorText(source) : source;
      this.chainId = getString(json, "chain_id");
      const chainIdBytes = utf8ToBytes(this.chainId);
      if (chainIdBytes.length < 1 || chainIdBytes.length > MAX_CHAIN_ID_SIZE) {
        throw new Error(
          `chain_id has ${chainIdBytes.length} bytes, expected 1 to ${MAX_CHAIN_ID_SIZE}`,
        );
      }
      this.chainIdHash = sha256(chainIdBytes);
      const keyBytes = decodeHex(getString(json, "group_public_key"), "group_public_key");
      this.groupKey = new GroupKey(keyBytes);
      this.firstHeight = parseUint64(getProperty(json, "first_height"), "first_height");
      this.epochLength = parseUint64(getProperty(json, "epoch_length"), "epoch_length");
      if (this.epochLength === 0n) throw new Error("epoch_length is 0, expected at least 1");
      const identity = [bytesToHex(keyBytes), this.firstHeight, this.epochLength, this.chainId];
      this.fingerprint = bytesToHex(sha256(utf8ToBytes(identity.join(":")))).slice(0, 32);
    } catch (cause) {
      const reason = (cause as Error).message;
      throw new PelagicError("invalid_anchor", `invalid trust anchor: ${reason}`, { cause });
    }
  }

  /** Returns the epoch of `height`, or undefined if `height` is below `firstHeight`. */
  computeEpoch(height: bigint): bigint | undefined {
    return height < this.firstHeight ? undefined : (height - this.firstHeight) / this.epochLength;
  }

  /** Returns the last height of `epoch`. */
  computeHandoffHeight(epoch: bigint): bigint {
    return this.firstHeight + (epoch + 1n) * this.epochLength - 1n;
  }
}

/** The error of `JSON.parse` would quote `text`, which may be a key file given by mistake. */
function parseAnchorText(text: string): unknown {
  try {
    // `trim` also removes a byte order mark.
    return JSON.parse(text.trim());
  } catch {
    throw new SyntaxError("the text is not valid JSON");
  }
}

function getString(json: unknown, key: string): string {
  const value = getProperty(json, key);
  if (typeof value !== "string") throw new Error(`${key} is missing or not a string`);
  return value;
}
