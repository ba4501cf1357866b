/** The exponential backoff of one message. */
import { RevertError } from "../transaction-sender.ts";

const MIN_DELAY_MS = 500;
const MAX_DELAY_MS = 60_000;
/** A transaction that reverts is paid for, so it is repeated about a dozen times in the first day. */
const REVERT_DELAY_FACTOR = 3;
const MAX_REVERT_DELAY_MS = 86_400_000;

export interface Deferral {
  readonly error: unknown;
  readonly delayMs: number;
  readonly endTimeMs: number;
}

export function createDeferral(
  error: unknown,
  previous: Deferral | undefined,
  maxUnpaidDelayMs = MAX_DELAY_MS,
): Deferral {
  const [factor, maxDelayMs] =
    error instanceof RevertError
      ? [REVERT_DELAY_FACTOR, MAX_REVERT_DELAY_MS]
      : [2, maxUnpaidDelayMs];
  const previousMs = previous?.delayMs ?? MIN_DELAY_MS / 2;
  const delayMs = Math.max(previousMs, Math.min(factor * previousMs, maxDelayMs));
  return { error, delayMs, endTimeMs: performance.now() + delayMs };
}
