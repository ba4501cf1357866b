/**
 * The final messages that wait for delivery. It is a cache of both gateways, so a restart, a
 * reorganization or another relayer cannot make it lose a message.
 */
import type { DestinationGateway } from "./destination.ts";
import type { Message } from "./message.ts";
import type { SourceGateway } from "./source.ts";

/** The most nonces of one step. More would not fit in a transaction. */
const WINDOW_SIZE = 128;
const CONCURRENT_BLOCK_COUNT = 8;
/** Each step reads the bitmap from this far below the first pending nonce, for reorganizations. */
const REWIND_NONCE_COUNT = 4096;
/** How often a step reads the whole bitmap. */
const FULL_SCAN_INTERVAL_MS = 60_000;
const MIN_DEFERRAL_MS = 500;
const MAX_DEFERRAL_MS = 60_000;

/** A nonce whose block could not be read. It must not keep later ones out of the window. */
interface Deferral {
  readonly error: unknown;
  readonly delayMs: number;
  readonly endTimeMs: number;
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

  /** The undelivered messages that are not skipped, final or not. */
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

  /** Throws the cause if the block of a pending message could not be read. */
  checkDeferrals(): void {
    for (const { error } of this.#deferrals.values()) throw error;
  }

  /** Returns the first pending final messages, in the order of their nonces. */
  async loadMessages(): Promise<Message[]> {
    const nonces = await this.#scanPending();
    const unloaded = nonces.filter((nonce) => !this.#messages.has(nonce));
    const blocks = [...(await this.#source.locateMessages(unloaded))];
    while (blocks.length > 0) {
      const group = blocks.splice(0, CONCURRENT_BLOCK_COUNT);
      await Promise.all(group.map(([height, expected]) => this.#loadBlock(height, expected)));
    }
    return nonces.flatMap((nonce) => this.#messages.get(nonce) ?? []);
  }

  /** Returns the window, and drops what the caches have of other than pending messages. */
  async #scanPending(): Promise<number[]> {
    const nextNonce = await this.#source.getNextNonce();
    const timeMs = performance.now();
    const isFullScan = timeMs - this.#fullScanTimeMs > FULL_SCAN_INTERVAL_MS;
    const startNonce = isFullScan ? 0 : Math.max(this.#firstNonce - REWIND_NONCE_COUNT, 0);
    const [messages, deferrals] = [new Map<number, Message>(), new Map<number, Deferral>()];
    const window: number[] = [];
    let [firstNonce, pendingCount] = [nextNonce, 0];
    for await (const nonce of this.#destination.iteratePending(startNonce, nextNonce)) {
      if (this.#skippedNonces.has(nonce)) continue;
      firstNonce = Math.min(firstNonce, nonce);
      pendingCount++;
      const [message, deferral] = [this.#messages.get(nonce), this.#deferrals.get(nonce)];
      if (message) messages.set(nonce, message);
      else if (deferral) deferrals.set(nonce, deferral);
      const isDeferred = !message && timeMs < (deferral?.endTimeMs ?? 0);
      if (!isDeferred && window.length < WINDOW_SIZE) window.push(nonce);
    }
    [this.#messages, this.#deferrals] = [messages, deferrals];
    [this.#firstNonce, this.#pendingCount] = [firstNonce, pendingCount];
    if (isFullScan) this.#fullScanTimeMs = timeMs;
    return window;
  }

  /** A reorganization can have moved `expectedNonces`. The next step then locates them again. */
  async #loadBlock(height: bigint, expectedNonces: readonly number[]): Promise<void> {
    try {
      // Anyone can repeat a message in an expensive receipt, which must not replace its first log.
      let nextNonce = expectedNonces[0] as number;
      for (const message of await this.#source.listMessages(height)) {
        if (message.nonce < nextNonce) continue;
        nextNonce = message.nonce + 1;
        this.#messages.set(message.nonce, message);
        this.#deferrals.delete(message.nonce);
      }
    } catch (error) {
      for (const nonce of expectedNonces) {
        const previousMs = this.#deferrals.get(nonce)?.delayMs ?? MIN_DEFERRAL_MS / 2;
        const delayMs = Math.min(2 * previousMs, MAX_DEFERRAL_MS);
        this.#deferrals.set(nonce, { error, delayMs, endTimeMs: performance.now() + delayMs });
      }
    }
  }
}
