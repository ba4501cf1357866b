/** The state that the EVM sees: its own writes over the proved state of one block. */
import { SimpleStateManager } from "@ethereumjs/statemanager";
import { Account, type Address } from "@ethereumjs/util";
import type { CallRequest } from "../call-request.ts";
import { type Hex, parseObject, QUANTITY, toBytes, toHex, toQuantity } from "../codec.ts";
import type { Header } from "../header.ts";
import type { RpcClient } from "../rpc.ts";
import { EMPTY_ACCOUNT, type FinalState } from "../state.ts";
import { ACCESS_LIST } from "../transaction.ts";

/** A call that misses this many slots asks the server which others it will read. */
const PREFETCH_MISS_COUNT = 2;
const MAX_PREFETCHED_ACCOUNT_COUNT = 256;
const MAX_PREFETCHED_SLOT_COUNT = 4096;
const SLOTS_PER_REQUEST = 128;

/** Reads the proved state for all executions of one request. */
export class StateReader {
  readonly state: FinalState;
  readonly header: Header;
  readonly #rpc: RpcClient;
  readonly #request: CallRequest;
  #missCount = 0;

  constructor(rpc: RpcClient, state: FinalState, header: Header, request: CallRequest) {
    this.state = state;
    this.header = header;
    this.#rpc = rpc;
    this.#request = request;
  }

  async getSlot(address: Hex, slot: Hex): Promise<Hex> {
    const cached = this.state.getCachedSlot(this.header, address, slot);
    if (cached) return cached;
    // The access list only saves round trips. Without it, each slot is proved when it is read.
    if (++this.#missCount === PREFETCH_MISS_COUNT) await this.#prefetchState().catch(() => {});
    return this.state.getSlot(this.header, address, slot);
  }

  async #prefetchState(): Promise<void> {
    const { state, header } = this;
    const { from, to, data, value } = this.#request;
    const params = [{ from, to, data, value: toQuantity(value) }, header.fields.number];
    const json = parseObject(await this.#rpc.sendRequest("eth_createAccessList", params), "result");
    const accessList = ACCESS_LIST.parse(json.accessList, "accessList");
    let remainingCount = MAX_PREFETCHED_SLOT_COUNT;
    const loads: Promise<unknown>[] = [];
    for (const { address, storageKeys } of accessList.slice(0, MAX_PREFETCHED_ACCOUNT_COUNT)) {
      const slots = storageKeys
        .filter((slot) => !state.getCachedSlot(header, address, slot))
        .slice(0, remainingCount);
      remainingCount -= slots.length;
      loads.push(state.getCode(header, address));
      while (slots.length > 0)
        loads.push(state.fetchSlots(header, address, slots.splice(0, SLOTS_PER_REQUEST)));
    }
    await Promise.allSettled(loads);
  }
}

/**
 * The inherited maps hold only writes. `clearStorage` need not hide proved slots: the EVM creates
 * no contract at an address that has storage (EIP-7610).
 */
export class CallState extends SimpleStateManager {
  /** The first failed read. The EVM would report some as a failed transfer, and continue. */
  failure: unknown;
  readonly #reader: StateReader;

  constructor(reader: StateReader) {
    super();
    this.#reader = reader;
  }

  override async getAccount(address: Address): Promise<Account | undefined> {
    if (this.topAccountStack().has(address.toString())) return super.getAccount(address);
    const { state, header } = this.#reader;
    const account = await this.#recordFailure(state.getAccount(header, address.toString()));
    if (account === EMPTY_ACCOUNT) return undefined;
    const { nonce, balance, storageHash, codeHash } = account;
    return new Account(BigInt(nonce), BigInt(balance), toBytes(storageHash), toBytes(codeHash));
  }

  override async getCode(address: Address): Promise<Uint8Array> {
    const { state, header } = this.#reader;
    return (
      this.topCodeStack().get(address.toString()) ??
      toBytes(await this.#recordFailure(state.getCode(header, address.toString())))
    );
  }

  override async getStorage(address: Address, key: Uint8Array): Promise<Uint8Array> {
    const written = this.topStorageStack().get(`${address}_${toHex(key)}`);
    if (written) return written;
    const value = await this.#recordFailure(this.#reader.getSlot(address.toString(), toHex(key)));
    return QUANTITY.encode(value) as Uint8Array;
  }

  #recordFailure<Value>(read: Promise<Value>): Promise<Value> {
    return read.catch((error) => {
      this.failure ??= error;
      throw error;
    });
  }
}
