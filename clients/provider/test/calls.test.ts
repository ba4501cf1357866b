/** `eth_call` and `eth_estimateGas` agree with anvil's EVM, or say why they cannot answer. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { encodeErrorResult, type Hex, pad, toHex } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { formatTransactionRequest } from "viem/utils";
import { createFileScope } from "../../test-support/helpers.ts";
import {
  assertRejects,
  type CertifiedChain,
  CHAIN_ID,
  encodeSampleCall,
  RECIPIENT,
  Sample,
  SENDER,
  startCertifiedChain,
} from "./certified-chain.ts";

const chain = await startCertifiedChain(createFileScope(), { hardfork: "osaka" });
const { sample, createProvider } = chain;
await chain.sendTransaction({
  to: sample,
  data: encodeSampleCall("storeValues", 0, 40),
  gas: 2_000_000n,
});
await chain.finalizeBlocks(2);
const { sendCall } = createProvider();
const from = SENDER.address;

/** Returns a creation whose result is the top of the stack after `code`. */
function createProbe(code: string): { data: Hex } {
  return { data: `0x${code}60005260206000f3` };
}

async function assertSameExecution(
  { askAnvil, createProvider }: CertifiedChain,
  call: object,
): Promise<void> {
  const { sendCall } = createProvider();
  const params = [call, await askAnvil("eth_blockNumber")];
  assert.equal(await sendCall("eth_call", ...params), await askAnvil("eth_call", ...params));
  const gas = await sendCall("eth_estimateGas", ...params);
  const ratio = gas / (await askAnvil("eth_estimateGas", ...params));
  assert.ok(ratio >= 1 && ratio <= 64 / 63, `${JSON.stringify(call).slice(0, 200)}: ${ratio}`);
}

for (const hardfork of ["london", "paris", "shanghai", "cancun", "prague", "osaka"]) {
  test(`executes like anvil in ${hardfork}`, async (context) => {
    const chain = await startCertifiedChain(context, { hardfork });
    const to = chain.sample;
    await chain.sendTransaction({ to, data: encodeSampleCall("storeValues", 0, 3) });
    await chain.finalizeBlocks();
    for (const call of [
      { from, to: RECIPIENT, value: "0x1" },
      { from, to: RECIPIENT, data: pad("0x01", { size: 500 }) },
      { to, data: encodeSampleCall("sumValues", 5) },
      { from, to, data: encodeSampleCall("runNested", RECIPIENT), value: "0x3" },
      {
        to,
        data: encodeSampleCall("total"),
        accessList: [{ address: to, storageKeys: [pad("0x")] }],
      },
      { from, data: Sample.bytecode },
    ])
      await assertSameExecution(chain, call);
  });
}

test("gives the call the block's environment", () =>
  assertSameExecution(chain, { from, to: sample, data: encodeSampleCall("readEnvironment") }));

test("applies an EIP-7702 authorization", async () => {
  const authority = privateKeyToAccount(pad("0x08"));
  const authorization = { chainId: CHAIN_ID, address: sample, nonce: 0 };
  const authorizationList = [await authority.signAuthorization(authorization)];
  const call = { from, to: authority.address, data: encodeSampleCall("total"), authorizationList };
  await assertSameExecution(chain, formatTransactionRequest(call));
  assert.equal(await sendCall("eth_call", formatTransactionRequest(call)), pad("0x"));
});

test("reports a revert with its data, and other failures by name", async () => {
  const data = encodeErrorResult({ abi: Sample.abi, errorName: "Refused", args: [4] });
  for (const method of ["eth_call", "eth_estimateGas"]) {
    const call = { to: sample, data: encodeSampleCall("refuseCall", 4) };
    await assert.rejects(sendCall(method, call), { code: 3, data });
    const transfer = sendCall(method, { from: RECIPIENT, to: from, value: "0x1" });
    await assertRejects(transfer, "execution_failed", /insufficient funds/);
    await assertRejects(sendCall(method, { gas: "0x1" }), "execution_failed", /intrinsic gas/);
    await assertRejects(sendCall(method, { gas: toHex(50_000_001) }), "limit_exceeded");
  }
});

test("lets the event loop run during an endless loop", async () => {
  const call = { data: "0x5b600056", gas: toHex(600_000) };
  await sendCall("eth_call", {}, "0x2");
  let tickCount = 0;
  const timer = setInterval(() => tickCount++, 1);
  await assertRejects(sendCall("eth_call", call, "0x2"), "execution_failed", /out of gas/);
  clearInterval(timer);
  assert.ok(tickCount > 0);
});

test("refuses a result that depends on the fork, unless osakaTime is pinned", async () => {
  const countLeadingZeros = createProbe("60011e");
  await assertRejects(sendCall("eth_call", countLeadingZeros), "fork_unknown", /osakaTime/);
  await assertRejects(sendCall("eth_estimateGas", countLeadingZeros), "fork_unknown");
  const osakaTime = Number((await sendCall("eth_getBlockByNumber", "latest")).timestamp);
  const result = await createProvider({ osakaTime }).sendCall("eth_call", countLeadingZeros);
  assert.equal(result, pad("0xff"));
  const early = createProvider({ osakaTime: osakaTime + 1 }).sendCall(
    "eth_call",
    countLeadingZeros,
  );
  await assertRejects(early, "execution_failed", /invalid opcode/);
});

test("refuses precompiles that it lacks, also in a nested call", async () => {
  for (const address of ["000a", "0400"]) {
    const call = sendCall("eth_call", createProbe(`600060006001600061${address}5afa`));
    await assertRejects(call, "unsupported_feature", /precompile/);
  }
});

test("proves the slots of a call in a few requests", async () => {
  const methods: string[] = [];
  const rpcUrl = await chain.startRpcServer((call) => {
    methods.push(call.method);
    return chain.forwardCall(call);
  });
  const call = { to: sample, data: encodeSampleCall("sumValues", 40) };
  assert.equal(await createProvider({ rpcUrl }).sendCall("eth_call", call), pad(toHex(820)));
  assert.ok(methods.length <= 8, methods.join());
});

test("passes on no revert that the server invents", async () => {
  const error = { code: 3, message: "execution reverted", data: "0x12345678" };
  const rpcUrl = await chain.startRpcServer((call) =>
    call.method === "eth_getProof" ? { error } : chain.forwardCall(call),
  );
  await assert.rejects(createProvider({ rpcUrl }).sendCall("eth_call", { to: sample }), {
    code: -32002,
    data: { reason: "rpc_failed" },
    message: /^(?!.*revert)/,
  });
});
