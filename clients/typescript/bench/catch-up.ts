/** Measures a cold client's catch-up from three endpoints, and its longest event loop pause. */
import { fork } from "node:child_process";
import { once } from "node:events";
import { monitorEventLoopDelay } from "node:perf_hooks";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { PelagicClient } from "pelagic-client";
import { collectItems } from "../../test-support/helpers.ts";
import { createChainHandler, startServer } from "../../test-support/mock-server.ts";
import { listIntegers, TestChain } from "../../test-support/test-chain.ts";

const HEIGHT_COUNT = 1000;
const chain = new TestChain();

if (process.argv.includes("--serve")) {
  for (const height of listIntegers(1, HEIGHT_COUNT)) chain.getEncoded(height);
  const handler = createChainHandler(chain, HEIGHT_COUNT);
  const scope = { after: (close: () => void) => process.on("disconnect", close) };
  process.send?.(await Promise.all([1, 2, 3].map(() => startServer(scope, handler))));
} else {
  const server = fork(fileURLToPath(import.meta.url), ["--serve"]);
  const [endpoints] = await once(server, "message");
  const client = new PelagicClient({ anchor: chain.anchor, endpoints });
  const methods = {
    watch: () => collectItems(client.watch({ from: 1 }), HEIGHT_COUNT),
    getRange: () => client.getRange(1, HEIGHT_COUNT),
  };
  for (const [name, readHeights] of Object.entries(methods)) {
    const delay = monitorEventLoopDelay({ resolution: 1 });
    delay.enable();
    await setTimeout(10);
    const startMs = performance.now();
    const startUsage = process.cpuUsage();
    const { length } = await readHeights();
    const rate = (1000 * length) / (performance.now() - startMs);
    const { user, system } = process.cpuUsage(startUsage);
    const costMs = (user + system) / 1000 / length;
    // The monitor records a pause only at its next tick.
    await setTimeout(10);
    delay.disable();
    console.log(
      `${name}: ${rate.toFixed(0)} heights/s, ${costMs.toFixed(2)} core-ms each, longest pause ${(delay.max / 1e6).toFixed(0)} ms`,
    );
  }
  server.disconnect();
}
