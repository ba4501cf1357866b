/**
 * Measures how long after a certificate the `finalized` tag of EthereumJS follows, on four validators.
 *
 * Usage: PELAGIC_BINARY=... tsx ethereum/bench/engine.ts BLOCK_INTERVAL_MS
 */
import { setTimeout } from "node:timers/promises";
import { findFreePorts } from "../../clients/test-support/ports.ts";
import { ConsensusClient, startEngineNode } from "../test-support/engine-node.ts";
import { formatPercentiles, runBenchmark, startOperators } from "./support.ts";

const BLOCK_COUNT = 100;
const TAG_POLL_INTERVAL_MS = 5;

await runBenchmark(async (scope) => {
  const intervalMs = Number(process.argv[2]);
  const [node, port] = [await startEngineNode(scope), await findFreePorts()];
  const { own, others } = await startOperators(scope, intervalMs);
  const options = { "rpc-url": node.rpcUrl, confirmations: 0 };
  for (const other of others) await other.restartAdapter(options);
  const adapter = await own.restartAdapter({
    ...options,
    "engine-url": node.engineUrl,
    "jwt-secret-file": node.secretFile,
    "engine-listen": `127.0.0.1:${port}`,
  });
  await adapter.waitUntilReady();

  const producer = new ConsensusClient(`http://127.0.0.1:${port}`, node.secret);
  const produceBlocks = async (): Promise<void> => {
    for (let [count, head] = [0, node.genesisHash]; count < BLOCK_COUNT; count++) {
      const [hashes] = await Promise.all([producer.produceBlocks(head, 1), setTimeout(intervalMs)]);
      head = hashes[0] ?? head;
    }
  };
  const [certifiedTimesMs, finalizedTimesMs]: [number[], number[]] = [[], []];
  const recordTimes = async (
    timesMs: number[],
    getHeight: () => Promise<number | undefined>,
  ): Promise<void> => {
    while (timesMs.length < BLOCK_COUNT) {
      const height = (await getHeight().catch(() => 0)) ?? 0;
      while (timesMs.length < height) timesMs.push(performance.now());
    }
  };
  const startMs = performance.now();
  await Promise.all([
    produceBlocks(),
    recordTimes(
      certifiedTimesMs,
      async () => (await own.client.getLatestBlock(certifiedTimesMs.length + 1)).height,
    ),
    recordTimes(finalizedTimesMs, async () => {
      await setTimeout(TAG_POLL_INTERVAL_MS);
      return (await node.engine.getTaggedBlock("finalized"))?.height;
    }),
  ]);
  const delaysMs = finalizedTimesMs.map(
    (timeMs, index) => timeMs - Number(certifiedTimesMs[index]),
  );
  console.log(`a block every ${Math.round((performance.now() - startMs) / BLOCK_COUNT)} ms`);
  console.log(`certificate to tag: ${formatPercentiles(delaysMs)}`);
});
