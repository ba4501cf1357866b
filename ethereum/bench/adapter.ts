/**
 * Measures one adapter of four, on real validators and a mock chain node whose blocks list 1,000 transactions.
 *
 * Usage: PELAGIC_BINARY=... tsx ethereum/bench/adapter.ts BLOCK_INTERVAL_MS RPC_DELAY_MS websocket|http [MAIN_FILE]
 */
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, request as sendRequest } from "node:http";
import type { AddressInfo } from "node:net";
import { json, text } from "node:stream/consumers";
import { setTimeout } from "node:timers/promises";
import { numberToHex, zeroHash } from "viem";
import { WebSocketServer } from "ws";
import { MAIN_FILE, ServiceProcess } from "../test-support/service.ts";
import { formatPercentiles, runBenchmark, startOperators } from "./support.ts";

const [BUSY_DURATION_MS, IDLE_DURATION_MS] = [20_000, 60_000];
const IDLE_START_MS = 15_000;
const TRANSACTIONS = Array(1000).fill(zeroHash);

const [intervalText, delayText, transport, mainFile = MAIN_FILE] = process.argv.slice(2);
const [intervalMs, delayMs] = [Number(intervalText), Number(delayText)];
/** By height. */
const productionTimesMs = [0];
const latenciesMs = new Map<number, number>();
const counts = { rpcCalls: 0, rpcKilobytes: 0, validatorCalls: 0 };

function createHeader(height: number): object {
  const [hash, parentHash] = [height + 1, height].map((value) => numberToHex(value, { size: 32 }));
  return { number: numberToHex(height), timestamp: numberToHex(height), hash, parentHash };
}

async function listenOnLoopback(server: ReturnType<typeof createServer>): Promise<string> {
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

const chainServer = createServer(async (request, response) => {
  if (request.method !== "POST") return response.writeHead(405).end();
  const {
    id,
    method,
    params = [],
  } = (await json(request)) as { id: number; method: string; params?: string[] };
  const headHeight = productionTimesMs.length - 1;
  const height =
    params[0] === "latest"
      ? headHeight
      : Number(params[0]) - Number(method === "eth_getBlockByHash");
  const block = { ...createHeader(height || 0), transactions: TRANSACTIONS };
  const body = JSON.stringify({
    id,
    result: method === "eth_blockNumber" ? numberToHex(headHeight) : block,
  });
  if (request.url === "/measured") {
    counts.rpcCalls++;
    counts.rpcKilobytes += body.length / 1000;
  }
  if (delayMs > 0) await setTimeout(delayMs);
  response.end(body);
});
const subscribers =
  transport === "websocket" ? new WebSocketServer({ server: chainServer }) : undefined;
subscribers?.on("connection", (socket) =>
  socket.on("message", () => socket.send('{"id":1,"result":"0x1"}')),
);
const rpcUrl = await listenOnLoopback(chainServer);

function startRecorder(port: number): Promise<string> {
  return listenOnLoopback(
    createServer(async (request, response) => {
      const { method, url: path, headers } = request;
      const body = await text(request);
      const { height } = JSON.parse(body || "{}");
      counts.validatorCalls++;
      if (height && !latenciesMs.has(height))
        latenciesMs.set(height, performance.now() - Number(productionTimesMs[height]));
      sendRequest({ host: "127.0.0.1", port, method, path, headers }, (reply) =>
        reply.pipe(response.writeHead(Number(reply.statusCode), reply.headers)),
      )
        .on("error", () => response.destroy())
        .end(body);
    }),
  );
}

await runBenchmark(async (scope) => {
  const { own, others, basePort } = await startOperators(scope, intervalMs);
  for (const other of others) await other.restartAdapter({ "rpc-url": rpcUrl, confirmations: 0 });
  const adapter = new ServiceProcess(
    scope,
    "adapter",
    {
      "rpc-url": `${rpcUrl}/measured`,
      confirmations: 0,
      "client-url": await startRecorder(basePort + 1),
      "chain-url": await startRecorder(basePort + 2),
      "chain-token-file": own.getPath("chain-token"),
    },
    { executable: [process.execPath, mainFile] },
  );
  await adapter.waitUntilReady();

  function readProcessorTimeMs(): number {
    const fields = readFileSync(`/proc/${adapter.pid}/stat`, "utf8").split(" ");
    return 10 * (Number(fields[13]) + Number(fields[14]));
  }

  async function measurePhase(name: string, durationMs: number): Promise<void> {
    const [startCounts, startTimeMs] = [{ ...counts }, readProcessorTimeMs()];
    await setTimeout(durationMs);
    const rates = Object.entries(counts).map(([key, count]) => {
      const rate = (1000 * (count - Reflect.get(startCounts, key))) / durationMs;
      return `${rate.toFixed(1)} ${key}/s`;
    });
    const percent = (100 * (readProcessorTimeMs() - startTimeMs)) / durationMs;
    console.log(`${name}: ${percent.toFixed(2)}% of a core, ${rates.join(", ")}`);
  }

  const producer = setInterval(async () => {
    const result = createHeader(productionTimesMs.push(performance.now()) - 1);
    if (delayMs > 0) await setTimeout(delayMs / 2);
    for (const socket of subscribers?.clients ?? [])
      socket.send(JSON.stringify({ params: { result } }));
  }, intervalMs);
  await setTimeout(3000);
  const firstHeight = productionTimesMs.length;
  await measurePhase("busy", BUSY_DURATION_MS);
  clearInterval(producer);
  const lag = productionTimesMs.length - 1 - Number((await own.client.getStatus()).final_height);
  await setTimeout(IDLE_START_MS);
  const samplesMs = [...latenciesMs].flatMap(([height, ms]) => (height >= firstHeight ? ms : []));
  console.log(`block to submission: ${formatPercentiles(samplesMs)}; final lag ${lag}`);
  await measurePhase("idle", IDLE_DURATION_MS);
});
