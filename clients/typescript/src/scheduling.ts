/** Waiting, and sharing the event loop with the application. */
import { MAX_TIMEOUT_MS } from "./encoding.ts";

/** The maximum bounds the lag behind an endpoint that has just recovered. */
const RETRY_DELAYS_MS = { minimum: 100, maximum: 800 };
/** With jitter, the first delay after a refusal is at least its `Retry-After`. */
const OVERLOAD_DELAYS_MS = { minimum: 2000, maximum: 8000 };
const TIME_SLICE_MS = 8;
const TICK_INTERVAL_MS = 50;
/** A timer that is later than this shows that the event loop was blocked, or the process suspended. */
export const MAX_TIMER_DELAY_MS = 50;

/** A computation that yields wherever it may be suspended. */
export type Steps<Result> = Generator<void, Result>;

let lastTimeSlice = Promise.resolve();

export function runBlocking<Result>(steps: Steps<Result>): Result {
  for (;;) {
    const step = steps.next();
    if (step.done) return step.value;
  }
}

/** Runs `steps` in time slices. Concurrent computations alternate, one per event loop iteration. */
export async function runInTimeSlices<Result>(steps: Steps<Result>): Promise<Result> {
  for (;;) {
    lastTimeSlice = lastTimeSlice.then(yieldToEventLoop);
    await lastTimeSlice;
    const deadlineMs = performance.now() + TIME_SLICE_MS;
    do {
      const step = steps.next();
      if (step.done) return step.value;
    } while (performance.now() < deadlineMs);
  }
}

/** Uses a message, since browsers delay a timer by 4 ms, and by 1 s in a hidden tab. */
function yieldToEventLoop(): Promise<void> {
  const { port1, port2 } = new MessageChannel();
  return new Promise((resolve) => {
    port1.onmessage = () => {
      port1.close();
      resolve();
    };
    port2.postMessage(undefined);
  });
}

/** A condition variable for one waiter, which must check its condition before each wait. */
export class Condition {
  #resumeWaiter: (() => void) | undefined;

  notifyWaiter(): void {
    this.#resumeWaiter?.();
  }

  /** Resolves at the next notification or after `timeoutMs`. Rejects if `signal` aborts. */
  async waitForNotification(timeoutMs: number, signal: AbortSignal | undefined): Promise<void> {
    signal?.throwIfAborted();
    await new Promise<void>((resolve) => {
      const resumeWaiter = (): void => {
        clearTimeout(timer);
        signal?.removeEventListener("abort", resumeWaiter);
        resolve();
      };
      const timer = setTimeout(resumeWaiter, Math.min(Math.max(timeoutMs, 0), MAX_TIMEOUT_MS));
      signal?.addEventListener("abort", resumeWaiter);
      this.#resumeWaiter = resumeWaiter;
    });
    signal?.throwIfAborted();
  }
}

/** Measures the time in which a response could have been read: it nearly stops with the event loop. */
export class RunningClock {
  #timeMs = 0;
  #readAtMs = performance.now();
  readonly #timer = setInterval(() => this.measureTimeMs(), TICK_INTERVAL_MS);

  /** Returns the time since the start, in which each pause counts as one tick. */
  measureTimeMs(): number {
    const intervalMs = performance.now() - this.#readAtMs;
    const isPause = intervalMs > TICK_INTERVAL_MS + MAX_TIMER_DELAY_MS;
    this.#readAtMs += intervalMs;
    this.#timeMs += isPause ? TICK_INTERVAL_MS : intervalMs;
    return this.#timeMs;
  }

  stopTimer(): void {
    clearInterval(this.#timer);
  }
}

export function sleep(durationMs: number, signal: AbortSignal | undefined): Promise<void> {
  return new Condition().waitForNotification(durationMs, signal);
}

/** Returns 50 to 100% of `delayMs`, which spreads out the clients of an endpoint that has failed. */
export function applyJitter(delayMs: number): number {
  return delayMs * (0.5 + Math.random() / 2);
}

/** Exponential backoff with jitter. */
export class Backoff {
  #delayMs = 0;

  /** Returns the next delay. With `isOverload` it is longer, so as not to sustain the overload. */
  takeDelayMs(isOverload: boolean): number {
    const { minimum, maximum } = isOverload ? OVERLOAD_DELAYS_MS : RETRY_DELAYS_MS;
    this.#delayMs = Math.min(Math.max(2 * this.#delayMs, minimum), maximum);
    return applyJitter(this.#delayMs);
  }
}
