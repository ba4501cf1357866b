/** A longer computation lets the event loop run after this time. Browsers delay that by 4 ms. */
const TIME_SLICE_MS = 40;

export function sleep(durationMs: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    const abortSleep = (): void => {
      clearTimeout(timer);
      reject(signal?.reason);
    };
    const timer = setTimeout(() => {
      signal?.removeEventListener("abort", abortSleep);
      resolve();
    }, durationMs);
    signal?.addEventListener("abort", abortSleep, { once: true });
  });
}

/** Delays between attempts, which double from 25 to 400 ms, for `timeoutMs` in all. */
export class Backoff {
  readonly #deadlineMs: number;
  #delayMs = 25;

  constructor(timeoutMs: number) {
    this.#deadlineMs = performance.now() + timeoutMs;
  }

  /** Returns false, at once, if the timeout has expired. */
  async waitForRetry(): Promise<boolean> {
    const remainingMs = this.#deadlineMs - performance.now();
    if (remainingMs <= 0) return false;
    await sleep(Math.min(this.#delayMs, remainingMs));
    this.#delayMs = Math.min(2 * this.#delayMs, 400);
    return true;
  }
}

export class TimeSlice {
  #endMs = performance.now() + TIME_SLICE_MS;

  async yieldIfExpired(): Promise<void> {
    if (performance.now() < this.#endMs) return;
    await sleep(0);
    this.#endMs = performance.now() + TIME_SLICE_MS;
  }
}
