/** Bounds what messages can cost. Anyone can send one, and its sender pays the relayer nothing. */

const WINDOW_MS = 86_400_000;
/** Samples within this time share an entry, which bounds their number. */
const RESOLUTION_MS = 60_000;

/** Lets the balance fall by `percent` of its highest value of the last day. It has no I/O. */
export class Budget {
  readonly #percent: bigint;
  /** The highest balance of each interval of `RESOLUTION_MS`. */
  readonly #balances = new Map<number, bigint>();

  constructor(percent: number) {
    this.#percent = BigInt(percent);
  }

  /** Records `balance`, and returns how much of it may be spent, which can be negative. */
  computeAllowance(balance: bigint, timeMs: number): bigint {
    const interval = Math.floor(timeMs / RESOLUTION_MS);
    if (balance > (this.#balances.get(interval) ?? -1n)) this.#balances.set(interval, balance);
    let highest = balance;
    for (const [sampleInterval, sample] of this.#balances) {
      if (interval - sampleInterval > WINDOW_MS / RESOLUTION_MS)
        this.#balances.delete(sampleInterval);
      else if (sample > highest) highest = sample;
    }
    return balance - (highest * (100n - this.#percent)) / 100n;
  }
}
