/** A server withholds what a nested call reads. A caller that catches failures must not see one. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { PelagicClient } from "pelagic-client";
import { ProviderError } from "pelagic-provider";
import { type Hex, pad } from "viem";
import { createFileScope } from "../../test-support/helpers.ts";
import {
  assertRejects,
  type Call,
  type Json,
  RECIPIENT,
  SENDER,
  startCertifiedChain,
} from "./certified-chain.ts";

const chain = await startCertifiedChain(createFileScope());
const { sample, askAnvil } = chain;
await chain.sendTransaction({ to: RECIPIENT, value: 5n });
await chain.finalizeBlocks(4);
// One verification per certificate keeps the test short.
const client = new PelagicClient({ anchor: chain.anchor, endpoints: [chain.endpoint] });
const certificates = await Promise.all(
  [1, 2, 3, 4, 5].map((height) => client.getCertificate(height)),
);
client.getLatest = async () => certificates[4] as never;
client.getCertificate = async (height) => certificates[Number(height) - 1] as never;
const [pushSample, pushRecipient] = [sample, RECIPIENT].map((address) => `73${address.slice(2)}`);
const PROBES = {
  BLOCKHASH: "600240",
  CHAINID: "46",
  BALANCE: `${pushRecipient}31`,
  EXTCODESIZE: `${pushSample}3b`,
  EXTCODEHASH: `${pushSample}3f`,
  "CALL with a value": `5f5f5f5f6001${pushRecipient}5af1`,
  // total()
  SLOAD: `632ddbd13a5f5260205f6004601c${pushSample}5afa505f51`,
  CREATE: "5f5f5ff0",
  SELFDESTRUCT: `${pushRecipient}ff`,
};
const ANSWERS: Record<string, (answer: Json) => Json> = {
  error: () => ({ error: { code: 3, message: "execution reverted", data: "0x01" } }),
  null: () => ({ result: null }),
  "empty proofs": ({ result }) => ({
    result: result?.accountProof ? { accountProof: [], storageProof: [] } : "0x",
  }),
  "empty storage proofs": ({ result }) => ({
    result: result?.accountProof ? { ...result, storageProof: [{ proof: ["0x80"] }] } : [],
  }),
};

/** Returns a creation that runs `code` in another, and outputs its address and its top of stack. */
function createNestedProbe(code: string): Hex {
  // The inner creation stores that value after a STOP, as its runtime code.
  const inner = `${code}60015260215ff3`;
  const size = pad(`0x${(inner.length / 2).toString(16)}`, { size: 1 }).slice(2);
  // CODECOPY, CREATE, EXTCODECOPY to offset 32, the address to offset 0, RETURN.
  const outer = `60${size}601a5f3960${size}5f34f060215f6020833c5f5260415ff3`;
  return `0x${outer.padEnd(2 * 0x1a, "0")}${inner}`;
}

for (const [name, code] of Object.entries(PROBES)) {
  test(`gives no other result of ${name} if any one answer is withheld`, async () => {
    const call = { from: SENDER.address, value: "0x9", data: createNestedProbe(code) };
    const expected = await askAnvil("eth_call", call, "latest");
    assert.match(expected, /[1-9a-f]/);
    const keys = new Set<string>();
    const runCall = (withheldKey?: string, changeAnswer = (answer: Json) => answer) => {
      const rpcFetch = async (_url: unknown, init?: RequestInit) => {
        const key = String(init?.body);
        keys.add(key);
        const answer = await chain.forwardCall(JSON.parse(key) as Call);
        return Response.json(key === withheldKey ? changeAnswer(answer) : answer);
      };
      return chain
        .createProvider({ client, rpcFetch, osakaTime: Infinity })
        .sendCall("eth_call", call, "0x5");
    };
    assert.equal(await runCall(), expected);
    for (const key of [...keys]) {
      for (const [kind, changeAnswer] of Object.entries(ANSWERS)) {
        const result = await runCall(key, changeAnswer).catch((error) => {
          assert.ok(error instanceof ProviderError, String(error));
          assert.match(error.reason, /^(rpc_failed|verification_failed|block_unavailable)$/);
          return expected;
        });
        assert.equal(result, expected, `${kind} for ${key}`);
      }
    }
  });
}

test("accepts null for an empty list of proofs, and takes a null result for a server that lags", async () => {
  let nullCount = 0;
  const rpcUrl = await chain.startRpcServer(async (call) => {
    const answer = await chain.forwardCall(call);
    if (call.method !== "eth_getProof") return answer;
    if (nullCount-- > 0) return { result: null };
    const storageProof = call.params[1].length > 0 ? [{ proof: null }] : null;
    return { result: { ...answer.result, storageProof } };
  });
  const { sendCall } = chain.createProvider({ rpcUrl });
  assert.equal(BigInt(await sendCall("eth_getStorageAt", `0x${"11".repeat(20)}`, "0x0")), 0n);
  assert.equal(await sendCall("eth_getBalance", `0x${"12".repeat(20)}`), "0x0");
  await assertRejects(sendCall("eth_getStorageAt", chain.sample, "0x0"), "verification_failed");
  nullCount = 1;
  await assertRejects(sendCall("eth_getBalance", `0x${"13".repeat(20)}`), "block_unavailable");
});

test("parses no response whose values would exhaust the heap", async () => {
  const text = `{"result":[${"0,".repeat(9 << 20)}0]}`;
  const { sendCall } = chain.createProvider({ rpcFetch: async () => new Response(text) });
  await assertRejects(sendCall("eth_getBalance", chain.sample), "rpc_failed", /values/);
});
