/**
 * The final messages that wait for delivery. It is a cache of both gateways, so a restart, a
 * reorganization or another relayer cannot make it lose a message.
 */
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
    const freshNonces: number[] = [];
    let [firstNonce, pendingCount] = [nextNonce, 0];
    for await (const nonce of this.#destination.iteratePending(startNonce, nextNonce)) {
      if (this.#skippedNonces.has(nonce)) continue;
      firstNonce = Math.min(firstNonce, nonce);
      pendingCount++;
      const [message, deferral] = [this.#messages.get(nonce), this.#deferrals.get(nonce)];
      if (message) messages.set(nonce, message);
      if (deferral) deferrals.set(nonce, deferral);
      else if (freshNonces.length < WINDOW_SIZE) freshNonces.push(nonce);
      if (pendingCount - deferrals.size === MAX_SCAN_COUNT) break;
    }
    [this.#messages, this.#deferrals] = [messages, deferrals];
    [this.#firstNonce, this.#pendingCount] = [firstNonce, pendingCount];
    if (isFullScan) this.#fullScanTimeMs = timeMs;
    const dueNonces = [...deferrals]
      .filter(([, { endTimeMs }]) => endTimeMs <= timeMs)
      .sort(([, left], [, right]) => left.endTimeMs - right.endTimeMs)
      .slice(0, WINDOW_SIZE)
      .map(([nonce]) => nonce);
    return { freshNonces, dueNonces };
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
