import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import { setTimeout } from "node:timers/promises";

/** Runs cleanup functions at its end. A test's context is one. */
export interface Scope {
  after(cleanUp: () => unknown): unknown;
}

/** Returns a scope that ends with the test file, and cleans up in reverse order. */
export function createFileScope(): Scope {
  return createScope({ after });
}

/** Returns a scope that ends with `parent`, and cleans up in reverse order. */
export function createScope(parent: Scope): Scope {
  const cleanups: (() => unknown)[] = [];
  parent.after(async () => {
    for (const cleanUp of cleanups) await cleanUp();
  });
  return { after: (cleanUp) => cleanups.unshift(cleanUp) };
}

/** Polls `getValue` until it returns a truthy value, and returns that value. */
export async function waitUntil<Value>(
  description: string,
  getValue: () => Value | Promise<Value>,
  timeoutMs = 120_000,
): Promise<NonNullable<Value>> {
  const deadline = Date.now() + timeoutMs;
  for (;;) {
    const value = await getValue();
    if (value) return value;
    if (Date.now() > deadline) throw new Error(`timeout after ${timeoutMs} ms: ${description}`);
    await setTimeout(50);
  }
}

export async function collectItems<Item>(
  items: AsyncIterable<Item>,
  count: number,
): Promise<Item[]> {
  const collected: Item[] = [];
  for await (const item of items) {
    if (collected.push(item) === count) break;
  }
  return collected;
}

export function listHeights(certificates: readonly { height: bigint }[]): number[] {
  return certificates.map(({ height }) => Number(height));
}

export function createTemporaryDirectory(context: Scope): string {
  const directory = mkdtempSync(join(tmpdir(), "pelagic-test-"));
  context.after(() => rmSync(directory, { recursive: true, force: true }));
  return directory;
}
