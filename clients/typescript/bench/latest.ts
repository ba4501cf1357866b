/** Measures `getLatest` with one healthy endpoint among bad ones, in a new process each time. */
import assert from "node:assert/strict";
import { fork } from "node:child_process";
import { once } from "node:events";
import { fileURLToPath } from "node:url";
import { PelagicClient } from "pelagic-client";
import { createChainHandler, type Handler, startServer } from "../../test-support/mock-server.ts";
import { listIntegers, TestChain } from "../../test-support/test-chain.ts";

const FINAL_HEIGHT = 1000;
const BAD_COUNTS = [4, 16, 64];

/** Signs the latest certificate in advance. */
function serveLatest(chain: TestChain, height: number): Handler {
  chain.getEncoded(height);
  return createChainHandler(chain, height);
}

async function measureCalls(anchor: string, endpoints: string[]): Promise<void> {
  const client = new PelagicClient({ anchor, endpoints });
  const measureCall = async (): Promise<number> => {
    const startMs = performance.now();
    assert.equal((await client.getLatest()).height, BigInt(FINAL_HEIGHT));
    return Math.round(performance.now() - startMs);
  };
  process.send?.([await measureCall(), await measureCall()], () => process.exit());
}

async function runBenchmark(): Promise<void> {
  const [chain, forgedChain] = [new TestChain(1), new TestChain(2)];
  const faults: Record<string, (index: number) => Handler> = {
    silent: () => () => undefined,
    stale: (index) => serveLatest(chain, 1 + index),
    forging: (index) => serveLatest(forgedChain, FINAL_HEIGHT + 1 + index),
    unfinished: () => (_, response) => response.write("{"),
  };
  for (const names of [Object.keys(faults), ["silent", "stale"], ["silent", "forging"]]) {
    for (const badCount of BAD_COUNTS) {
      const cleanUps: (() => unknown)[] = [];
      const scope = { after: (cleanUp: () => unknown) => cleanUps.push(cleanUp) };
      const handlers = listIntegers(0, badCount).map(
        (index) => faults[names[index % names.length] as string]?.(index) as Handler,
      );
      const badUrls = await Promise.all(handlers.map((handler) => startServer(scope, handler)));
      const healthyUrl = await startServer(scope, serveLatest(chain, FINAL_HEIGHT));
      const samples: number[][] = [];
      for (const index of [0, badCount / 2, badCount]) {
        const urls = badUrls.toSpliced(index, 0, healthyUrl);
        const child = fork(fileURLToPath(import.meta.url), [JSON.stringify(chain.anchor), ...urls]);
        child.on("message", (durationsMs: number[]) => samples.push(durationsMs));
        assert.equal((await once(child, "close"))[0], 0);
      }
      const [first, second] = [0, 1].map((call) =>
        samples.map((sample) => sample[call]).join(", "),
      );
      console.log(
        `${badCount} bad (${names.join(", ")}): first call ${first} ms; second ${second} ms`,
      );
      for (const cleanUp of cleanUps) cleanUp();
    }
  }
}

const [anchor, ...endpoints] = process.argv.slice(2);
await (anchor ? measureCalls(anchor, endpoints) : runBenchmark());
