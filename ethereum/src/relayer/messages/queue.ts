/**
 * The final messages that wait for delivery. It is a cache of both gateways, so a restart, a
 * reorganization or another relayer cannot make it lose a message.
 */
import { computeMessageGas } from "./batch.ts";
import { createDeferral, type Deferral } from "./deferral.ts";
import type { DestinationGateway } from "./destination.ts";
import type { Message } from "./message.ts";
import type { SourceGateway } from "./source.ts";

/** The most nonces of one step. More would not fit in a transaction. */
export const WINDOW_SIZE = 128;
const CONCURRENT_BLOCK_COUNT = 16;
/** A scan ends after this many nonces that are not deferred, whatever `nextNonce()` has returned. */
const MAX_SCAN_COUNT = 65_536;
/** Each step reads the bitmap from this far below the first pending nonce, for reorganizations. */
const REWIND_NONCE_COUNT = 4096;
/** How often a step reads the whole bitmap. */
const FULL_SCAN_INTERVAL_MS = 60_000;

/** Loaded messages. Those that have failed before share no batch with the others. */
export interface Candidates {
  /** In the order of their nonces. */
  readonly fresh: Message[];
  /** In the order in which their deferrals ended. */
  readonly deferred: Message[];
}

export class MessageQueue {
  readonly #source: SourceGateway;
  readonly #destination: DestinationGateway;
  readonly #skippedNonces = new Set<number>();
  #messages = new Map<number, Message>();
  #deferrals = new Map<number, Deferral>();
  /** The gas of each message that the budget did not cover. */
  #postponedGas = new Map<number, number>();
  #firstNonce = 0;
  #fullScanTimeMs = -Infinity;
  #pendingCount = 0;

  constructor(source: SourceGateway, destination: DestinationGateway) {
    this.#source = source;
    this.#destination = destination;
  }

  /** The undelivered messages that are not skipped, final or not, up to about `MAX_SCAN_COUNT`. */
  get pendingCount(): number {
    return this.#pendingCount;
  }

  get skippedCount(): number {
    return this.#skippedNonces.size;
  }

  /** Leaves `message` to others, until the next start. */
  skipMessage({ nonce }: Message): void {
    this.#skippedNonces.add(nonce);
  }

  /** Keeps the message with `nonce`, whose block or delivery has failed, from delaying others. */
  deferMessage(nonce: number, error: unknown): void {
    this.#deferrals.set(nonce, createDeferral(error, this.#deferrals.get(nonce)));
  }

  /** Moves those of `messages` that exceed `maxGas` behind all others, cheapest first, until it covers them. */
  postponeMessages(messages: readonly Message[], maxGas: number): void {
    for (const message of messages)
      this.#postponedGas.set(message.nonce, computeMessageGas(message));
    for (const [nonce, gas] of this.#postponedGas)
      if (gas <= maxGas) this.#postponedGas.delete(nonce);
  }

  /** Throws the cause if a pending message is deferred. */
  checkDeferrals(): void {
    for (const { error } of this.#deferrals.values()) throw error;
  }

  /** Returns the first pending final messages. */
  async loadMessages(): Promise<Candidates> {
    const { freshNonces, dueNonces } = await this.#scanPending();
    const unloaded = [...freshNonces, ...dueNonces].filter((nonce) => !this.#messages.has(nonce));
    const blocks = [...(await this.#source.locateMessages(unloaded))];
    // Blocks that are unreadable delay a step by one timeout, however many they are.
    for (let isReadable = true; isReadable && blocks.length > 0;) {
      const group = blocks.splice(0, CONCURRENT_BLOCK_COUNT);
      const results = await Promise.all(group.map((block) => this.#loadBlock(...block)));
      isReadable = !results.includes(false);
    }
    const listLoaded = (nonces: number[]): Message[] =>
      nonces.flatMap((nonce) => this.#messages.get(nonce) ?? []);
    return { fresh: listLoaded(freshNonces), deferred: listLoaded(dueNonces) };
  }

  /** Returns a window of each kind, and drops what the caches have of other than pending messages. */
  async #scanPending(): Promise<{ freshNonces: number[]; dueNonces: number[] }> {
    const nextNonce = await this.#source.getNextNonce();
    const timeMs = performance.now();
    const isFullScan = timeMs - this.#fullScanTimeMs > FULL_SCAN_INTERVAL_MS;
    const startNonce = isFullScan ? 0 : Math.max(this.#firstNonce - REWIND_NONCE_COUNT, 0);
    const [messages, deferrals] = [new Map<number, Message>(), new Map<number, Deferral>()];
    const postponedGas = new Map<number, number>();
    const undeferredNonces: number[] = [];
    let [firstNonce, pendingCount] = [nextNonce, 0];
    for await (const nonce of this.#destination.iteratePending(startNonce, nextNonce)) {
      if (this.#skippedNonces.has(nonce)) continue;
      firstNonce = Math.min(firstNonce, nonce);
      pendingCount++;
      const [message, deferral] = [this.#messages.get(nonce), this.#deferrals.get(nonce)];
      if (message) messages.set(nonce, message);
      if (deferral) deferrals.set(nonce, deferral);
      else undeferredNonces.push(nonce);
      const gas = this.#postponedGas.get(nonce);
      if (gas !== undefined) postponedGas.set(nonce, gas);
      if (pendingCount - deferrals.size === MAX_SCAN_COUNT) break;
    }
    [this.#messages, this.#deferrals, this.#postponedGas] = [messages, deferrals, postponedGas];
    [this.#firstNonce, this.#pendingCount] = [firstNonce, pendingCount];
    if (isFullScan) this.#fullScanTimeMs = timeMs;
    const dueNonces = [...deferrals]
      .filter(([, { endTimeMs }]) => endTimeMs <= timeMs)
      .sort(([, left], [, right]) => left.endTimeMs - right.endTimeMs)
      .map(([nonce]) => nonce);
    return {
      freshNonces: this.#selectWindow(undeferredNonces),
      dueNonces: this.#selectWindow(dueNonces),
    };
  }

  /** Returns `WINDOW_SIZE` of `nonces`, in their order. It keeps no proof of the other postponed messages. */
  #selectWindow(nonces: readonly number[]): number[] {
    const getGas = (nonce: number): number => this.#postponedGas.get(nonce) ?? 0;
    const ranking = nonces.toSorted((left, right) => getGas(left) - getGas(right));
    const window = new Set(ranking.splice(0, WINDOW_SIZE));
    // Loading a message ends its deferral.
    for (const nonce of ranking)
      if (this.#postponedGas.has(nonce) && !this.#deferrals.has(nonce))
        this.#messages.delete(nonce);
    return nonces.filter((nonce) => window.has(nonce));
  }

  /**
   * Returns whether the block is readable. A reorganization can have moved `expectedNonces`. The
   * next step then locates them again.
   */
  async #loadBlock(height: bigint, expectedNonces: readonly number[]): Promise<boolean> {
    try {
      for (const message of await this.#source.listMessages(height)) {
        if (!this.#messages.has(message.nonce)) this.#deferrals.delete(message.nonce);
        this.#messages.set(message.nonce, message);
      }
      return true;
    } catch (error) {
      for (const nonce of expectedNonces) this.deferMessage(nonce, error);
      return false;
    }
  }
}
