import { join } from "node:path";
import { createTemporaryDirectory, type Scope } from "../../clients/test-support/helpers.ts";
import { findFreePorts } from "../../clients/test-support/ports.ts";
import { Operator, startGenesis } from "../test-support/operator.ts";

/** Runs `measure`, ends what it has started, and exits. */
export async function runBenchmark(measure: (scope: Scope) => Promise<void>): Promise<never> {
  const cleanups: (() => unknown)[] = [];
  try {
    await measure({ after: (cleanUp) => cleanups.unshift(cleanUp) });
  } finally {
    for (const cleanUp of cleanups) await cleanUp();
  }
  process.exit(0);
}

/** Starts four validators. `own` listens from `basePort` on. */
export async function startOperators(scope: Scope, roundIntervalMs: number) {
  const [directory, basePort] = [createTemporaryDirectory(scope), await findFreePorts()];
  const operators = [0, 1, 2, 3].map(
    (index) => new Operator(scope, join(directory, String(index)), basePort + 3 * index),
  );
  startGenesis(operators, { "round-interval-ms": roundIntervalMs });
  const [own, ...others] = operators as [Operator, ...Operator[]];
  return { own, others, basePort };
}

export function formatPercentiles(samplesMs: readonly number[]): string {
  const sorted = samplesMs.toSorted((left, right) => left - right);
  const [p50, p99] = [0.5, 0.99].map((rank) =>
    sorted[Math.floor(rank * sorted.length)]?.toFixed(1),
  );
  return `p50 ${p50} ms, p99 ${p99} ms, of ${sorted.length} blocks`;
}
