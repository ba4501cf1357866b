/** The age of a certificate: the time since its round was due, by the local clock. */
import type { Certificate } from "./certificate.ts";
import { parseMilliseconds } from "./encoding.ts";
import { PelagicError } from "./errors.ts";

/** A round may be due `maxAgeMs` in the future, and at least this much, on a correct clock. */
const MIN_CLOCK_TOLERANCE_MS = 5000;

/** Round `r` is due at `genesisTimeMs + r * roundIntervalMs`. Pin both values with the anchor. */
export interface FreshnessOptions {
  /** The due time of round 0, in Unix milliseconds. */
  readonly genesisTimeMs: number;
  readonly roundIntervalMs: number;
  /** The greatest acceptable age of the latest certificate. */
  readonly maxAgeMs: number;
}

export class Freshness {
  readonly #genesisTimeMs: number;
  readonly #roundIntervalMs: number;
  readonly maxAgeMs: number;

  constructor({ genesisTimeMs, roundIntervalMs, maxAgeMs }: FreshnessOptions) {
    const maximum = Number.MAX_SAFE_INTEGER;
    this.#genesisTimeMs = parseMilliseconds(genesisTimeMs, "genesisTimeMs", 0, maximum);
    this.#roundIntervalMs = parseMilliseconds(roundIntervalMs, "roundIntervalMs");
    this.maxAgeMs = parseMilliseconds(maxAgeMs, "maxAgeMs", 1, maximum);
  }

  /** Returns the time until `certificate` is too old, negative if it is not fresh. */
  computeRemainingMs(certificate: Certificate): number {
    if (this.#isFarFuture(certificate.round)) return -1;
    return this.maxAgeMs - this.#computeAgeMs(certificate.round);
  }

  isTooOld(round: bigint, timeMs: number): boolean {
    return this.#computeAgeMs(round, timeMs) > this.maxAgeMs;
  }

  requireFresh({ height, round }: Certificate, timeMs: number): void {
    if (!this.isTooOld(round, timeMs)) return;
    const ageMs = this.#computeAgeMs(round, timeMs);
    throw new PelagicError(
      "too_old",
      `latest height ${height} is ${ageMs} ms old, but maxAgeMs is ${this.maxAgeMs}`,
    );
  }

  /** Throws if the verified `certificate` shows that the local clock or the schedule is wrong. */
  requirePlausibleClock(certificate: Certificate | undefined): void {
    if (!certificate || !this.#isFarFuture(certificate.round)) return;
    throw new PelagicError(
      "future_round",
      `the round of latest height ${certificate.height} is due ${-this.#computeAgeMs(certificate.round)} ms in the future: the local clock is slow, or genesisTimeMs or roundIntervalMs is wrong`,
    );
  }

  /** Returns whether `round` is due, and no later one has been due for more than `toleranceMs`. */
  isCurrentRound(round: bigint, toleranceMs: number): boolean {
    return this.#computeAgeMs(round) >= 0 && this.#computeAgeMs(round + 1n) <= toleranceMs;
  }

  #isFarFuture(round: bigint): boolean {
    return -this.#computeAgeMs(round) > Math.max(this.maxAgeMs, MIN_CLOCK_TOLERANCE_MS);
  }

  #computeAgeMs(round: bigint, timeMs = Date.now()): number {
    return timeMs - this.#genesisTimeMs - Number(round) * this.#roundIntervalMs;
  }
}
