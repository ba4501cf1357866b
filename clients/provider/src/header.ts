import { RLP } from "@ethereumjs/rlp";
import {
  ADDRESS,
  BLOOM,
  BYTES,
  computeHash,
  createBytesCodec,
  createStructCodec,
  HASH,
  type Hex,
  parseObject,
  QUANTITY,
} from "./codec.ts";

const BASE_FIELDS = {
  parentHash: HASH,
  sha3Uncles: HASH,
  miner: ADDRESS,
  stateRoot: HASH,
  transactionsRoot: HASH,
  receiptsRoot: HASH,
  logsBloom: BLOOM,
  difficulty: QUANTITY,
  number: QUANTITY,
  gasLimit: QUANTITY,
  gasUsed: QUANTITY,
  timestamp: QUANTITY,
  extraData: BYTES,
  mixHash: HASH,
  nonce: createBytesCodec(8),
};

/** The fields that forks have appended, from London to Amsterdam. */
const FORK_FIELDS = {
  baseFeePerGas: QUANTITY,
  withdrawalsRoot: HASH,
  blobGasUsed: QUANTITY,
  excessBlobGas: QUANTITY,
  parentBeaconBlockRoot: HASH,
  requestsHash: HASH,
  blockAccessListHash: HASH,
  slotNumber: QUANTITY,
};

export type HeaderFields = Record<keyof typeof BASE_FIELDS, Hex> &
  Partial<Record<keyof typeof FORK_FIELDS, Hex>>;

export interface Header {
  readonly height: bigint;
  /** Computed from `encoded`. */
  readonly hash: Hex;
  readonly encoded: Uint8Array;
  readonly fields: HeaderFields;
}

/** Reads the header of a JSON-RPC block. The caller must compare its hash with a trusted one. */
export function parseHeader(json: unknown): Header {
  const block = parseObject(json, "block");
  // Only a prefix is accepted. Otherwise a server could move a value to a later field's name.
  const forkFields = Object.entries(FORK_FIELDS);
  const fieldCount = forkFields.findLastIndex(([key]) => (block[key] ?? null) !== null) + 1;
  const codec = createStructCodec({
    ...BASE_FIELDS,
    ...Object.fromEntries(forkFields.slice(0, fieldCount)),
  });
  const fields = codec.parse(block, "block");
  const encoded = RLP.encode(codec.encode(fields));
  return { height: BigInt(fields.number), hash: computeHash(encoded), encoded, fields };
}
