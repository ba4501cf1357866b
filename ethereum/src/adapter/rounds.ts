/** Assigns rounds to blocks. Every validator's adapter must assign the same ones. */
import { Problem } from "../problem.ts";
import type { Header } from "./chain.ts";
import type { Block } from "./validator-client.ts";

/** A round may be due this long, and two more intervals, after its block's timestamp. */
const MAX_DRIFT_MS = 5000;

/** From `firstHeight` on, round `r` is due at `genesisTimeMs + r * roundIntervalMs`. */
export interface RoundClock {
  readonly genesisTimeMs: number;
  readonly roundIntervalMs: number;
  readonly firstHeight: number;
}

export interface CertifiedHeader extends Header {
  readonly round: number;
}

export class RoundSchedule {
  readonly #clocks: readonly RoundClock[];
  /** The round minus the height of the last block whose round is known to match. */
  #checkedOffset: number | undefined;

  /** `clocks` ascend by `firstHeight`. Below the first one, a block's round is its height. */
  constructor(clocks: readonly RoundClock[]) {
    this.#clocks = clocks;
  }

  /** Returns the blocks of `branch`, whose parent has `parentRound`, or -1 at the first height. */
  assignRounds(branch: readonly Header[], parentRound: number): Block[] {
    let round = parentRound;
    return branch.map((header) => {
      const { height, block_hash, parent_hash } = header;
      round = this.#computeRound(header, round);
      return { height, round, block_hash, parent_hash };
    });
  }

  /**
   * Throws `round_mismatch` unless this schedule assigns `certifiedRound` to the final `header`, or
   * changes its clock at the next height. Rounds of another schedule would split the votes.
   *
   * Every late clock gives the parent's round plus 1, so such a round proves nothing. The check then
   * applies to the result of `findRunStart`: the first of the blocks with consecutive rounds.
   */
  async checkCertifiedRound(
    header: Header,
    certifiedRound: number,
    findRunStart: () => Promise<CertifiedHeader | undefined>,
  ): Promise<void> {
    const [clock, offset] = [this.#findClock(header.height), certifiedRound - header.height];
    if (this.#findClock(header.height + 1) !== clock) return;
    let reference: CertifiedHeader | undefined = { ...header, round: certifiedRound };
    if (clock && this.#computeRound(header, -1) < certifiedRound) {
      if (offset === this.#checkedOffset) return;
      reference = await findRunStart();
      if (!reference || this.#findClock(reference.height) !== clock) return;
    }
    const round = this.#computeRound(reference, -1);
    if (round !== reference.round) {
      throw new Problem(
        "round_mismatch",
        `height ${reference.height} is certified with round ${reference.round}, and this adapter ` +
          `computes round ${round}; use the other operators' --round-clock`,
      );
    }
    this.#checkedOffset = offset;
  }

  /** Throws `round_drift` if `round` is so far ahead that clients would underestimate its age. */
  checkDrift({ height, timeMs }: Header, round: number): void {
    const clock = this.#findClock(height);
    if (clock === undefined) return;
    const driftMs = clock.genesisTimeMs + round * clock.roundIntervalMs - timeMs;
    if (driftMs <= MAX_DRIFT_MS + 2 * clock.roundIntervalMs) return;
    throw new Problem(
      "round_drift",
      `round ${round} is due ${driftMs} ms after the timestamp of its block, height ${height}: ` +
        "--round-clock starts too late, or its interval exceeds the chain's block time",
    );
  }

  #computeRound({ height, timeMs }: Header, parentRound: number): number {
    const clock = this.#findClock(height);
    if (clock === undefined) return height;
    // Timestamps count seconds, so several blocks can have the same one.
    const clockRound = Math.floor((timeMs - clock.genesisTimeMs) / clock.roundIntervalMs);
    return Math.max(clockRound, parentRound + 1);
  }

  #findClock(height: number): RoundClock | undefined {
    return this.#clocks.findLast(({ firstHeight }) => firstHeight <= height);
  }
}
