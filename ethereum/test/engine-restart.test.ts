/** `follow` restarts during an update, which an HTTP proxy before EthereumJS delays. */
import assert from "node:assert/strict";
import { text } from "node:stream/consumers";
import { type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { createTemporaryDirectory, waitUntil } from "../../clients/test-support/helpers.ts";
import { sendJson, startServer } from "../../clients/test-support/mock-server.ts";
import { TestChain } from "../../clients/test-support/test-chain.ts";
import { ConsensusClient, startEngineNode } from "../test-support/engine-node.ts";
import { ServiceProcess, writeTemporaryFile } from "../test-support/service.ts";

/** The node has the head `first`, and its children `second` and `sibling`. */
async function createFixture(context: TestContext) {
  const node = await startEngineNode(context);
  const producer = new ConsensusClient(node.engineUrl, node.secret);
  const [first = "0x"] = await producer.produceBlocks(node.genesisHash, 1);
  const second = (await producer.buildBlock(first)).blockHash;
  const sibling = (await producer.buildBlock(first)).blockHash;
  let onUpdate: ((deliverUpdate: () => Promise<void>) => void) | undefined;
  const proxyUrl = await startServer(context, async (_url, response) => {
    const body = await text(response.req).catch(() => "");
    const authorization = String(response.req.headers.authorization);
    const headers = { authorization, "content-type": "application/json" };
    const deliverRequest = async (): Promise<void> => {
      try {
        const reply = await fetch(node.engineUrl, { method: "POST", headers, body });
        response.writeHead(reply.status).end(await reply.text());
      } catch {
        response.destroy();
      }
    };
    if (!onUpdate || !body.includes("forkchoiceUpdated")) return deliverRequest();
    onUpdate(deliverRequest);
    onUpdate = undefined;
  });
  const options = {
    anchor: writeTemporaryFile(context, JSON.stringify(new TestChain(2).anchor)),
    url: await startServer(context, (_url, response) => sendJson(response, {}, 503)),
    "engine-url": proxyUrl,
    "jwt-secret-file": node.secretFile,
    "engine-listen": "127.0.0.1:0",
  };
  const environment = { STATE_DIRECTORY: createTemporaryDirectory(context) };
  const startFollower = async () => {
    const follower = new ServiceProcess(context, "follow", options, { environment });
    const port = await follower.waitForOutput(/"engine_port":(\d+)/);
    return { follower, client: new ConsensusClient(`http://127.0.0.1:${port}`, node.secret) };
  };
  const { follower, client } = await startFollower();
  const deliverUpdate = await new Promise<() => Promise<void>>((resolve) => {
    onUpdate = resolve;
    client.setHead(sibling).catch(() => undefined);
  });
  return { node, second, follower, deliverUpdate, startFollower };
}

test("keeps the head if an update of a killed process arrives late", async (context) => {
  const { node, second, follower, deliverUpdate, startFollower } = await createFixture(context);
  await follower.stopProcess("SIGKILL");
  const { client } = await startFollower();
  await waitUntil("an update", () => client.setHead(second).catch(() => undefined));
  await deliverUpdate();
  assert.equal(await node.getTagHash("latest"), second);
});

test("passes on the first update after a stop during an update", async (context) => {
  const { node, second, follower, deliverUpdate, startFollower } = await createFixture(context);
  const exitCode = follower.stopProcess();
  await setTimeout(200);
  await deliverUpdate();
  assert.equal(await exitCode, 0);
  await (await startFollower()).client.setHead(second);
  assert.equal(await node.getTagHash("latest"), second);
});
