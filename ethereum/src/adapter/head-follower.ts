/**
 * Learns of each new head early: from `newHeads` while that subscription works, and else by polling.
 *
 * It only saves time. It reports no problem and may miss a head, since each reconciliation of the
 * `BlockSubmitter` reads the head again. A notification only starts a read: on some chains, its hash
 * is not that of the block. These reads overlap, so that a distant node's blocks do not queue.
 */
import type { Logger } from "pino";
import type { Endpoint } from "../endpoint.ts";
import { redactSecrets } from "../redaction.ts";
import { Wakeup } from "../wakeup.ts";
import type { Chain, Header } from "./chain.ts";
import { subscribeToHeads } from "./head-subscription.ts";

/** The delay between polls grows to this part of the head's age, which is all that it adds to a block time. */
const IDLE_DELAY_RATIO = 0.05;
/** The limit of that growth, and the delay after a failed poll. */
const MAX_IDLE_DELAY_MS = 1000;
/** The delay between polls without a notification, which reveal a silent subscription. */
const SUBSCRIPTION_CHECK_INTERVAL_MS = 1000;
/** A subscription that trails the chain node's replies for this long is replaced. */
const MAX_SUBSCRIPTION_LAG_MS = 10_000;
/** Each notification gets its own read while a round trip lasts fewer block times than this. */
export const MAX_PENDING_POLL_COUNT = 8;
const MIN_RECONNECT_DELAY_MS = 1000;
const MAX_RECONNECT_DELAY_MS = 60_000;

interface Subscription {
  readonly end: (cause: string) => void;
  /** The last height that it has sent, or else the first that a poll has read since its start. */
  height: number | undefined;
  /** When it last had the chain node's height. */
  currentTimeMs: number;
}

export class HeadFollower {
  readonly #chain: Chain;
  readonly #pollIntervalMs: number;
  readonly #logger: Logger;
  readonly #wakeup = new Wakeup();
  #subscription: Subscription | undefined;
  #reconnectDelayMs = MIN_RECONNECT_DELAY_MS;
  #head: Header | undefined;
  #headTimeMs = performance.now();
  /** After a notification, and after a poll that found a new head. */
  #isHeadExpected = true;
  #pollTimer: NodeJS.Timeout | undefined;
  #pendingPollCount = 0;
  #lastPollIndex = 0;
  /** The index of the poll that read `#head`. The reply to an earlier one is stale. */
  #headPollIndex = 0;

  constructor(chain: Chain, pollIntervalMs: number, logger: Logger) {
    this.#chain = chain;
    this.#pollIntervalMs = pollIntervalMs;
    this.#logger = logger;
  }

  /** Calls `onHead`, which must not throw, with the newest head whenever the last call has ended. */
  async followHeads(endpoint: Endpoint, onHead: (head: Header) => Promise<void>): Promise<never> {
    this.#subscribeToHeads(endpoint);
    this.#startPoll();
    for (let delivered: Header | undefined; ;) {
      if (this.#head && this.#head !== delivered) {
        delivered = this.#head;
        await onHead(delivered);
      }
      await this.#wakeup.waitForWakeup(MAX_IDLE_DELAY_MS);
    }
  }

  getHeadAgeMs(): number {
    return performance.now() - this.#headTimeMs;
  }

  hasSubscription(): boolean {
    return this.#subscription !== undefined;
  }

  /** Returns whether the subscription's last height is `headHeight`, so that no poll is due. */
  #checkSubscription(headHeight: number | undefined): boolean {
    const [subscription, nowMs] = [this.#subscription, performance.now()];
    if (subscription === undefined || headHeight === undefined) return false;
    subscription.height ??= headHeight;
    if (subscription.height >= headHeight) subscription.currentTimeMs = nowMs;
    else if (nowMs - subscription.currentTimeMs > MAX_SUBSCRIPTION_LAG_MS)
      subscription.end(`it has trailed the chain node for ${MAX_SUBSCRIPTION_LAG_MS} ms`);
    return subscription.height === headHeight;
  }

  /** Starts a poll without waiting for earlier ones. The last one that started schedules the next. */
  #startPoll(): void {
    if (this.#pendingPollCount === MAX_PENDING_POLL_COUNT) return;
    clearTimeout(this.#pollTimer);
    this.#pendingPollCount++;
    const pollIndex = ++this.#lastPollIndex;
    void this.#pollHead(pollIndex)
      .catch(() => MAX_IDLE_DELAY_MS)
      .then((delayMs) => {
        this.#pendingPollCount--;
        if (pollIndex === this.#lastPollIndex)
          this.#pollTimer = setTimeout(() => this.#startPoll(), delayMs);
      });
  }

  /** Returns the delay before the next poll. */
  async #pollHead(pollIndex: number): Promise<number> {
    const isHeadExpected = this.#isHeadExpected;
    this.#isHeadExpected = false;
    // A block lists all its transactions, so one that is probably unchanged is not read again.
    const height = isHeadExpected
      ? undefined
      : await this.#chain.fetchLatestHeight().catch(() => undefined);
    const isUnchanged = this.#head !== undefined && height === this.#head.height;
    const hasFoundHead = !isUnchanged && this.#recordHead(await this.#chain.getHead(0), pollIndex);
    if (this.#checkSubscription(this.#head?.height)) return SUBSCRIPTION_CHECK_INTERVAL_MS;
    this.#isHeadExpected ||= hasFoundHead;
    const idleDelayMs = this.getHeadAgeMs() * IDLE_DELAY_RATIO;
    return Math.max(this.#pollIntervalMs, Math.min(idleDelayMs, MAX_IDLE_DELAY_MS));
  }

  /** Returns whether `head` is new. */
  #recordHead(head: Header, pollIndex: number): boolean {
    if (pollIndex < this.#headPollIndex) return false;
    this.#headPollIndex = pollIndex;
    if (head.block_hash === this.#head?.block_hash) return false;
    [this.#head, this.#headTimeMs] = [head, performance.now()];
    this.#wakeup.wakeLoop();
    return true;
  }

  #subscribeToHeads(endpoint: Endpoint): void {
    const end = subscribeToHeads(endpoint, {
      onSubscribe: () => {
        this.#subscription = { end, height: undefined, currentTimeMs: performance.now() };
        this.#logger.info("subscribed to newHeads");
      },
      onHeight: (height) => {
        if (this.#subscription) this.#subscription.height = height;
        this.#reconnectDelayMs = MIN_RECONNECT_DELAY_MS;
        this.#isHeadExpected = true;
        this.#startPoll();
      },
      onEnd: (cause) => {
        if (this.#subscription || this.#reconnectDelayMs === MIN_RECONNECT_DELAY_MS)
          this.#logger.info({ cause: redactSecrets(cause) }, "polling, for lack of newHeads");
        this.#subscription = undefined;
        this.#startPoll();
        setTimeout(() => this.#subscribeToHeads(endpoint), this.#reconnectDelayMs);
        this.#reconnectDelayMs = Math.min(2 * this.#reconnectDelayMs, MAX_RECONNECT_DELAY_MS);
      },
    });
  }
}
