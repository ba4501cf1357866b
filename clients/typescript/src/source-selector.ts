/**
 * Decides which endpoints send certificates, and which are on standby. It performs no I/O.
 *
 * Every new connection races. The first to deliver a height is the *leader*, and the others go on
 * standby. Once the leader is late, a *check* asks them for their heights, and any that is ahead
 * races again.
 */

/** How late the leader may be before a check. That leaves a quarter of a second for its round trip. */
const MAX_DELAY_MS = 750;
/** How long a new subscription may take to win. A slower one has to win after a later check. */
const RACE_DURATION_MS = MAX_DELAY_MS;
/** A check comes at least once in this many timeouts, however punctual the leader seems. */
const MAX_TIMEOUTS_PER_CHECK = 60;

/** What one endpoint's connection subscribes to. Each new object is a new request to it. */
export type Role =
  { readonly isActive: true; readonly startMs: number } | { readonly isActive: false };

interface Arrival {
  readonly timeMs: number;
  readonly height: bigint;
  readonly round: bigint;
}

export class SourceSelector {
  #roles: Role[];
  #leader: number | undefined;
  /** That of a newest-only subscription, or zero. */
  readonly #minIntervalMs: number;
  #checkedAtMs: number;
  // Rounds are evenly spaced, so their arrivals show a leader that falls behind although it delivers.
  #last: Arrival | undefined;
  /** The first arrival. */
  #origin: Arrival | undefined;
  /** `#last` at the first check since the chain's pace has changed. */
  #first: Arrival | undefined;
  /** When `#last` would have arrived without the delay that has built up since the last check. */
  #punctualTimeMs = Infinity;
  /** An estimate from below, whose error falls with each check. So the checks become rarer. */
  #roundIntervalMs = 0;

  constructor(sourceCount: number, minIntervalMs: number, nowMs: number) {
    this.#roles = Array.from({ length: sourceCount }, () => ({ isActive: true, startMs: nowMs }));
    this.#minIntervalMs = minIntervalMs;
    this.#checkedAtMs = nowMs;
  }

  getRole(source: number): Role {
    return this.#roles[source] as Role;
  }

  /** Records that `source` has connected. */
  activateSource(source: number, nowMs: number): void {
    this.#roles[source] = { isActive: true, startMs: nowMs };
  }

  /** Takes in the answer of `source` to a check. */
  handleClaim(source: number, height: bigint, nowMs: number): void {
    const [origin, last] = [this.#origin, this.#last];
    if (!origin || !last) return;
    // Between two certificates of a newest-only subscription, every server is ahead by what has become final since.
    const elapsedMs = nowMs - last.timeMs;
    const isInInterval = this.#minIntervalMs > 0 && elapsedMs < this.#minIntervalMs + MAX_DELAY_MS;
    const heightsPerMs =
      Number(last.height - origin.height) / Math.max(last.timeMs - origin.timeMs, 1);
    const expectedCount = isInInterval ? heightsPerMs * (elapsedMs + MAX_DELAY_MS) : 0;
    if (Number(height - last.height) > expectedCount) this.activateSource(source, nowMs);
  }

  /** Records that the connection of `source` has failed. */
  handleFailure(source: number, nowMs: number): void {
    if (source !== this.#leader) return;
    this.#leader = undefined;
    this.#roles = this.#roles.map((role) =>
      role.isActive ? role : { isActive: true, startMs: nowMs },
    );
  }

  /** Records that `source` was the first with a valid certificate of `height` and `round`. */
  handleDelivery(source: number, { height, round }: Omit<Arrival, "timeMs">, nowMs: number): void {
    const arrival = { timeMs: nowMs, height, round };
    const [first, last] = [this.#first ?? arrival, this.#last ?? arrival];
    const computeDurationMs = (start: Arrival): number =>
      Number(round - start.round) * this.#roundIntervalMs;
    this.#punctualTimeMs = Math.min(nowMs, this.#punctualTimeMs + computeDurationMs(last));
    // A chain may pause or slow down without skipping rounds. That time must not excuse a later delay.
    const hasPaused = nowMs - last.timeMs > this.#minIntervalMs + MAX_DELAY_MS;
    if (hasPaused || computeDurationMs(first) > nowMs - first.timeMs)
      [this.#first, this.#roundIntervalMs] = [undefined, 0];
    this.#last = arrival;
    this.#origin ??= this.#last;
    // A certificate can still be on its way when its source goes on standby.
    if (!this.getRole(source).isActive) return;
    this.#leader = source;
    this.#roles = this.#roles.map((role, index) =>
      index !== source && role.isActive && nowMs >= role.startMs + RACE_DURATION_MS
        ? { isActive: false }
        : role,
    );
  }

  /** Returns when `startCheck` is due. That is infinite if no source is on standby. */
  findCheckTimeMs(): number {
    const leader = this.#leader === undefined ? undefined : this.getRole(this.#leader);
    if (!leader?.isActive || this.#roles.every(({ isActive }) => isActive)) return Infinity;
    const timeoutMs = this.#minIntervalMs + MAX_DELAY_MS;
    return Math.max(
      Math.min(
        this.#punctualTimeMs + timeoutMs,
        this.#checkedAtMs + timeoutMs * MAX_TIMEOUTS_PER_CHECK,
      ),
      this.#checkedAtMs + MAX_DELAY_MS,
      // The second certificate of a newest-only subscription can take two intervals.
      leader.startMs + this.#minIntervalMs + timeoutMs,
    );
  }

  /** Asks the sources on standby for their heights. */
  startCheck(nowMs: number): void {
    this.#checkedAtMs = nowMs;
    this.#roles = this.#roles.map((role) => (role.isActive ? role : { isActive: false }));
    if (!this.#last) return;
    this.#first ??= this.#last;
    const durationMs = Math.max(this.#last.timeMs - this.#first.timeMs - MAX_DELAY_MS, 0);
    this.#roundIntervalMs = durationMs / Math.max(Number(this.#last.round - this.#first.round), 1);
    this.#punctualTimeMs = this.#last.timeMs;
  }
}
