/** Bounds what messages can cost. Anyone can send one, and its sender pays the relayer nothing. */
import { existsSync, mkdirSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { basename, dirname } from "node:path";
import { getMaximum } from "../fees.ts";

const WINDOW_MS = 86_400_000;
/** Samples within this time share an entry, which bounds their number. */
const RESOLUTION_MS = 60_000;

/**
 * Lets the balance fall by `percent` of its highest value of the last day. It keeps those values in
 * a file, since a restart must not renew the budget, and most nodes have no state of a day ago.
 */
export class Budget {
  readonly #percent: bigint;
  readonly #file: string;
  /** The highest balance of each interval of `RESOLUTION_MS` since the Unix epoch. */
  #balances = new Map<number, bigint>();

  constructor(percent: number, file: string) {
    this.#percent = BigInt(percent);
    this.#file = file;
    this.#accessFile(() => {
      mkdirSync(dirname(file), { recursive: true });
      const entries: [number, string][] = existsSync(file)
        ? JSON.parse(readFileSync(file, "utf8"))
        : [];
      this.#storeBalances(new Map(entries.map(([interval, text]) => [interval, BigInt(text)])));
    });
  }

  /** Records `balance` at the Unix time `timeMs`, and returns how much may be spent, which can be negative. */
  computeAllowance(balance: bigint, timeMs: number): bigint {
    const interval = Math.floor(timeMs / RESOLUTION_MS);
    // The clock may have been set back.
    const recent = [...this.#balances].filter(
      ([sampleInterval]) => Math.abs(interval - sampleInterval) <= WINDOW_MS / RESOLUTION_MS,
    );
    if (balance > (this.#balances.get(interval) ?? -1n))
      this.#accessFile(() => this.#storeBalances(new Map([...recent, [interval, balance]])));
    const highest = recent.map(([, sample]) => sample).reduce(getMaximum, balance);
    return balance - (highest * (100n - this.#percent)) / 100n;
  }

  #storeBalances(balances: Map<number, bigint>): void {
    const entries = Array.from(balances, ([interval, balance]) => [interval, String(balance)]);
    writeFileSync(`${this.#file}.tmp`, JSON.stringify(entries), { flush: true });
    renameSync(`${this.#file}.tmp`, this.#file);
    this.#balances = balances;
  }

  #accessFile(runAccess: () => void): void {
    try {
      runAccess();
    } catch (error) {
      const cause = Object(error).code ?? "invalid content; delete the file";
      throw new Error(`cannot use ${basename(this.#file)} in --state-directory: ${cause}`);
    }
  }
}
