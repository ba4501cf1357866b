/** Bounds what messages can cost. Anyone can send one, and its sender pays the relayer nothing. */
import { existsSync, mkdirSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { dirname } from "node:path";
import { getMaximum } from "../fees.ts";

export const WINDOW_MS = 86_400_000;
/** Samples within this time share an entry, which bounds their number. */
const RESOLUTION_MS = 60_000;

export interface BalanceSample {
  readonly balance: bigint;
  /** A Unix time. */
  readonly timeMs: number;
}

/**
 * Lets the balance fall by `percent` of its highest value of the last day. It copies those values to
 * a file, since a restart must not renew the budget, and most nodes have no state of a day ago.
 *
 * A process that cannot write the file does not know what its predecessor has spent. Its budget
 * starts empty, and grows by half of `percent` per day, up to that half. In any 24 hours, the first
 * such process can thus spend one half, and all later ones together the other.
 */
export class Budget {
  readonly #percent: bigint;
  readonly #getFile: () => string;
  readonly #logWarning: (message: string) => void;
  /** The highest balance of each interval of `RESOLUTION_MS` since the Unix epoch. */
  #balances = new Map<number, bigint>();
  readonly isStored: boolean;
  #firstBalance: bigint | undefined;
  #startTimeMs: number | undefined;

  /**
   * `getFile` can throw, as for a user without a home directory. A budget without a file grows from
   * the Unix time `startTimeMs`, by default that of the first sample.
   */
  constructor(
    percent: number,
    getFile: () => string,
    logWarning: (message: string) => void,
    startTimeMs?: number,
  ) {
    this.#startTimeMs = startTimeMs;
    this.#percent = BigInt(percent);
    this.#getFile = getFile;
    this.#logWarning = logWarning;
    this.#accessFile((file) => {
      const entries: [number, string][] = existsSync(file)
        ? JSON.parse(readFileSync(file, "utf8"))
        : [];
      this.#balances = new Map(entries.map(([interval, text]) => [interval, BigInt(text)]));
    });
    this.isStored = this.#accessFile((file) => this.#storeBalances(file));
  }

  /** Calls `listBalances` if the file had no values, since a restart may have erased them. */
  async restoreBalances(listBalances: () => Promise<readonly BalanceSample[]>): Promise<void> {
    if (!this.isStored || this.#balances.size > 0) return;
    for (const { balance, timeMs } of await listBalances()) {
      // The chain's clock can be ahead.
      const interval = Math.floor(Math.min(timeMs, Date.now()) / RESOLUTION_MS);
      this.#balances.set(interval, getMaximum(balance, this.#balances.get(interval) ?? 0n));
    }
    this.#accessFile((file) => this.#storeBalances(file));
  }

  /** Records `balance` at the Unix time `timeMs`, and returns how much may be spent, which can be negative. */
  computeAllowance(balance: bigint, timeMs: number): bigint {
    const interval = Math.floor(timeMs / RESOLUTION_MS);
    // The clock may have been set back.
    const recent = [...this.#balances].filter(
      ([sampleInterval]) => Math.abs(interval - sampleInterval) <= WINDOW_MS / RESOLUTION_MS,
    );
    if (balance > (this.#balances.get(interval) ?? -1n)) {
      this.#balances = new Map([...recent, [interval, balance]]);
      this.#accessFile((file) => this.#storeBalances(file));
    }
    const highest = recent.map(([, sample]) => sample).reduce(getMaximum, balance);
    if (this.isStored) return balance - (highest * (100n - this.#percent)) / 100n;
    this.#firstBalance ??= balance;
    this.#startTimeMs ??= timeMs;
    const firstBalance = this.#firstBalance;
    const uptimeMs = BigInt(Math.floor(timeMs - this.#startTimeMs));
    const accrued = (firstBalance * this.#percent * uptimeMs) / (200n * BigInt(WINDOW_MS));
    return balance - getMaximum(highest - (highest * this.#percent) / 200n, firstBalance - accrued);
  }

  #storeBalances(file: string): void {
    const entries = Array.from(this.#balances, ([interval, balance]) => [
      interval,
      String(balance),
    ]);
    mkdirSync(dirname(file), { recursive: true });
    writeFileSync(`${file}.tmp`, JSON.stringify(entries), { flush: true });
    renameSync(`${file}.tmp`, file);
  }

  /** Returns whether `runAccess` has succeeded. */
  #accessFile(runAccess: (file: string) => void): boolean {
    try {
      runAccess(this.#getFile());
      return true;
    } catch (error) {
      const cause = Object(error).code ?? "invalid content";
      this.#logWarning(
        `cannot use the budget's file in --state-directory: ${cause}; while it is not writable, each start has an empty budget`,
      );
      return false;
    }
  }
}
