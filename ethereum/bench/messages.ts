/** Prints the gas and the time of token transfers through the relayer, for docs/performance.md. */
import { readFileSync } from "node:fs";
import { pad, toHex } from "viem";
import { Sample } from "../../clients/provider/test/certified-chain.ts";
import { waitUntil } from "../../clients/test-support/helpers.ts";
import { listIntegers } from "../../clients/test-support/test-chain.ts";
import { createBridgeFixture } from "../test-support/bridge-fixture.ts";

/** Blocks with messages, messages in each, other transactions in each, and empty blocks after each. */
const CASES = [
  [1, 1, 0, 0],
  [1, 1, 0, 0],
  [1, 1, 200, 0],
  [1, 1, 1000, 0],
  [1, 10, 0, 0],
  [1, 10, 200, 0],
  [10, 1, 0, 0],
  [10, 1, 0, 3],
  [10, 1, 0, 20],
  [1, 1000, 0, 0],
  [200, 5, 0, 0],
] as const;
const MS_PER_TICK = 10;

const cleanups: (() => unknown)[] = [];
const bridge = await createBridgeFixture({ after: (cleanUp) => cleanups.unshift(cleanUp) });
const { source, destination, token } = bridge;
const relayer = bridge.startRelayer();
await relayer.waitUntilReady();
let [transferCount, deliveryCount] = [0, 0];

function readProcessorTimeMs(): number {
  const fields = readFileSync(`/proc/${relayer.pid}/stat`, "utf8").split(" ");
  return (Number(fields[13]) + Number(fields[14])) * MS_PER_TICK;
}

const rows = [];
for (const [blockCount, messageCount, otherCount, gap] of CASES) {
  for (const _ of listIntegers(0, blockCount)) {
    for (const key of listIntegers(0, otherCount))
      await bridge.callSource({ abi: Sample.abi, address: source.sample }, "storeValues", [key, 1]);
    // Each recipient is new, which costs the token 17,100 gas more.
    for (const _ of listIntegers(0, messageCount))
      await bridge.transferToken(pad(toHex(0x10000 + transferCount++), { size: 20 }));
    await source.mineBlocks(1 + gap);
  }
  await source.signCertificates();
  const [startTimeMs, processorTimeMs] = [performance.now(), readProcessorTimeMs()];
  await source.finalizeBlocks(0);
  const getSupply = () =>
    destination.client.readContract({ ...token, functionName: "totalSupply" });
  await waitUntil("the deliveries", async () => (await getSupply()) === BigInt(transferCount));
  const durationMs = Math.round(performance.now() - startTimeMs);
  const receipts = (await bridge.listDeliveries()).slice(deliveryCount);
  deliveryCount += receipts.length;
  const gas = receipts.reduce((sum, { gasUsed }) => sum + Number(gasUsed), 0);
  rows.push({
    blockCount,
    messageCount,
    otherCount,
    gap,
    transactionCount: receipts.length,
    gasPerMessage: Math.round(gas / (blockCount * messageCount)),
    durationMs,
    processorTimeMs: readProcessorTimeMs() - processorTimeMs,
  });
}
console.table(rows);
for (const cleanUp of cleanups) await cleanUp();
