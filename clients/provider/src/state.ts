/** Accounts, storage and code, proved against the state root of a final header. */
import { RLP } from "@ethereumjs/rlp";
import { Cache } from "./cache.ts";
import {
  BYTES,
  type Codec,
  computeHash,
  createListCodec,
  createStructCodec,
  HASH,
  type Hex,
  parseAnswer,
  QUANTITY,
  toBytes,
  type ValueOf,
} from "./codec.ts";
import { requireMatch } from "./errors.ts";
import type { Header } from "./header.ts";
import type { RpcClient } from "./rpc.ts";
import { EMPTY_ROOT, verifyStateProof } from "./trie.ts";

const CACHED_VALUE_COUNT = 16_384;
/** In hex digits. */
const CODE_CACHE_SIZE = 16 << 20;
const EMPTY_CODE_HASH = "0xc5d2460186f7233c927e7db2dcc703c0e500b653ca82273b7bfad8045d85a470";
const ACCOUNT = createStructCodec({
  nonce: QUANTITY,
  balance: QUANTITY,
  storageHash: HASH,
  codeHash: HASH,
});
const NODE_LIST = createListCodec(BYTES);
const PROOFS = createStructCodec({
  accountProof: NODE_LIST,
  storageProof: acceptNull(createListCodec(createStructCodec({ proof: acceptNull(NODE_LIST) }))),
});

export type Account = ValueOf<typeof ACCOUNT>;

export const EMPTY_ACCOUNT: Account = {
  nonce: "0x0",
  balance: "0x0",
  storageHash: EMPTY_ROOT,
  codeHash: EMPTY_CODE_HASH,
};

export class FinalState {
  readonly #rpc: RpcClient;
  readonly #accounts = new Cache<Account>(CACHED_VALUE_COUNT);
  /** By storage root, so that a value outlives the blocks that do not change its contract. */
  readonly #slots = new Cache<Hex>(CACHED_VALUE_COUNT);
  readonly #codes = new Cache<Hex>(CODE_CACHE_SIZE, (code) => code.length);

  constructor(rpc: RpcClient) {
    this.#rpc = rpc;
  }

  /** Returns `EMPTY_ACCOUNT` itself for an account that does not exist. */
  getAccount(header: Header, address: Hex): Promise<Account> {
    return this.#accounts.getOrLoad(
      header.fields.stateRoot + address,
      async () => (await this.fetchSlots(header, address, [])).account,
    );
  }

  async getNonce(header: Header, address: Hex): Promise<bigint> {
    return BigInt((await this.getAccount(header, address)).nonce);
  }

  /** Returns the value of the 32-byte `slot`, as a quantity, if it needs no request. */
  getCachedSlot(header: Header, address: Hex, slot: Hex): Hex | undefined {
    const account = this.#accounts.getValue(header.fields.stateRoot + address);
    if (account?.storageHash === EMPTY_ROOT) return "0x0";
    return account && this.#slots.getValue(account.storageHash + slot);
  }

  async getSlot(header: Header, address: Hex, slot: Hex): Promise<Hex> {
    const cached = this.getCachedSlot(header, address, slot);
    return cached ?? ((await this.fetchSlots(header, address, [slot])).values[0] as Hex);
  }

  async getCode(header: Header, address: Hex): Promise<Hex> {
    const { codeHash } = await this.getAccount(header, address);
    if (codeHash === EMPTY_CODE_HASH) return "0x";
    const cached = this.#codes.getValue(codeHash);
    if (cached) return cached;
    // A load is not shared: the state of another caller's block may be pruned.
    const json = await this.#rpc.fetchResult(
      "eth_getCode",
      [address, header.fields.number],
      describeMissingState(header.height),
    );
    const code = parseAnswer("eth_getCode", () => BYTES.parse(json, "code"));
    requireMatch(`the code hash of ${address}`, computeHash(toBytes(code)), codeHash);
    return this.#codes.setValue(codeHash, code);
  }

  /** Proves the account and `slots` with one request, and caches them. */
  async fetchSlots(
    { height, fields: { number, stateRoot } }: Header,
    address: Hex,
    slots: readonly Hex[],
  ): Promise<{ account: Account; values: Hex[] }> {
    // Not every node accepts a block hash here, and the root authenticates the answer anyway.
    const json = await this.#rpc.fetchResult(
      "eth_getProof",
      [address, slots, number],
      describeMissingState(height),
    );
    const proofs = parseAnswer("eth_getProof", () => PROOFS.parse(json, "result"));
    const description = `account ${address} in block ${height}`;
    const leaf = await verifyStateProof(description, stateRoot, address, proofs.accountProof);
    const account = leaf ? decodeLeaf(ACCOUNT, leaf) : EMPTY_ACCOUNT;
    this.#accounts.setValue(stateRoot + address, account);
    const values: Hex[] = [];
    for (const [index, slot] of slots.entries()) {
      const { storageHash } = account;
      const proof = proofs.storageProof[index]?.proof ?? [];
      const item = await verifyStateProof(
        `slot ${slot} of ${description}`,
        storageHash,
        slot,
        proof,
      );
      const value = item ? decodeLeaf(QUANTITY, item) : "0x0";
      values.push(this.#slots.setValue(storageHash + slot, value));
    }
    return { account, values };
  }
}

/** Go encodes an empty list as null. */
function acceptNull<Value>(codec: Codec<Value[]>): Codec<Value[]> {
  return { ...codec, parse: (json, name) => codec.parse(json ?? [], name) };
}

function describeMissingState(height: bigint): string {
  return `the RPC server lacks the state of block ${height}: it is behind, or follows another chain`;
}

function decodeLeaf<Value>(codec: Codec<Value>, leaf: Uint8Array): Value {
  return parseAnswer("eth_getProof", () => codec.parse(codec.decode(RLP.decode(leaf)), "leaf"));
}
