import assert from "node:assert/strict";
import { test } from "node:test";
import { encodeCertificateArguments } from "pelagic-client";
import { PelagicGateway, PelagicLightClient } from "pelagic-contracts";
import type { LogProof } from "pelagic-provider";
import {
  type Address,
  concat,
  decodeEventLog,
  encodeAbiParameters,
  encodeFunctionData,
  getAddress,
  type Hash,
  type Hex,
  hexToBytes,
  keccak256,
  pad,
  parseAbiParameters,
  parseEventLogs,
  slice,
  toHex,
  zeroAddress,
} from "viem";
import { encodeFinalityProof } from "../../clients/provider/src/log-proof.ts";
import { parseReceipt } from "../../clients/provider/src/receipt.ts";
import { buildListTrie } from "../../clients/provider/src/trie.ts";
import { CHAIN_ID, RECIPIENT } from "../../clients/provider/test/certified-chain.ts";
import { createFileScope } from "../../clients/test-support/helpers.ts";
import { TestChain } from "../../clients/test-support/test-chain.ts";
import { formatAddress } from "../../examples/token-bridge/token.ts";
import { encodeSegment } from "../src/relayer/messages/batch.ts";
import { decodeMessages } from "../src/relayer/messages/message.ts";
import {
  createBridgeFixture,
  DELIVERED,
  DESTINATION_ID,
  deployArtifact,
  encodeGasAttribute,
  FAILED,
  PAYLOADS,
  PENDING,
} from "../test-support/bridge-fixture.ts";

const bridge = await createBridgeFixture(createFileScope());
const { source, destination, inbox, outbox, sendMessage, finalizeMessages, getStatus } = bridge;
const { client, waitForReceipt } = destination;
/** The gateway passes on the light client's errors. */
const abi = [...PelagicGateway.abi, ...PelagicLightClient.abi];

async function callInbox(functionName: string, args: unknown[], options: object = {}) {
  const call = { abi, address: inbox.address, functionName, args, ...options } as never;
  await client.simulateContract(call);
  const receipt = await waitForReceipt(client.writeContract(call));
  assert.equal(receipt.status, "success");
  return receipt;
}

function deliverMessage(proof: LogProof, options: object = {}) {
  return callInbox("deliverMessage", [proof], options);
}

function encodeBlock(proofs: LogProof[]) {
  const [{ height, header }] = proofs as [LogProof];
  return encodeSegment({ firstHeight: height, messages: decodeMessages(proofs, height) }, [header]);
}

test("mints a token once, however often its message is proved", async () => {
  await bridge.transferToken(RECIPIENT);
  const [proof] = await finalizeMessages();
  assert.equal(await getStatus(proof), PENDING);
  await deliverMessage(proof);
  await deliverMessage(proof);
  await callInbox("deliverMessages", [[encodeBlock([proof, proof])]]);
  const balance = { ...bridge.token, functionName: "balanceOf", args: [RECIPIENT] } as const;
  assert.deepEqual([await client.readContract(balance), await getStatus(proof)], [1n, DELIVERED]);
});

test("needs a final certificate, even of a height that the light client has recorded", async () => {
  await sendMessage(PAYLOADS.accept);
  const [proof] = await finalizeMessages();
  // The signature, in the position of the receipt.
  const withoutReceipt = {
    ...proof,
    finalityProof: concat([...encodeCertificateArguments(proof.certificate)]),
  };
  const withoutCertificate = { ...proof, finalityProof: "0x" } as const;
  const blockHash = Buffer.from(hexToBytes(proof.log.blockHash));
  const signBlock = (chain: TestChain): LogProof => {
    const encoded = chain.signCertificate(Number(proof.height), { blockHash });
    const args = encodeCertificateArguments(encoded, { includeReceipt: true });
    return { ...proof, finalityProof: encodeFinalityProof(...args) };
  };
  await assert.rejects(deliverMessage(withoutReceipt), /InvalidSignature/);
  await assert.rejects(deliverMessage(signBlock(new TestChain(2))), /InvalidSignature/);
  await assert.rejects(deliverMessage(signBlock(new TestChain(1, "other"))), /InvalidSignature/);
  await assert.rejects(deliverMessage({ ...proof, height: proof.height + 1n }), /HeightMismatch/);
  // Anyone can record a certificate that has no receipt, and so is not final.
  const args = [...encodeCertificateArguments(proof.certificate)];
  await callInbox("submitCertificate", args, { address: bridge.lightClient });
  await assert.rejects(deliverMessage(withoutCertificate), /InvalidLength/);
  const segments = [encodeBlock([withoutCertificate])];
  await assert.rejects(callInbox("deliverMessages", [segments]), /InvalidLength/);
  await deliverMessage(proof);
  assert.equal(await getStatus(proof), DELIVERED);
});

test("rejects each altered part of a proof, and a header that is no parent", async () => {
  await sendMessage(PAYLOADS.accept);
  const [earlier] = await finalizeMessages();
  await source.finalizeBlocks();
  await sendMessage(PAYLOADS.accept);
  await sendMessage(PAYLOADS.revert);
  const [proof] = await finalizeMessages();
  const leaf = proof.receiptProof.at(-1) as Hex;
  for (const [change, expected] of [
    [{ header: earlier.header }, /HeaderMismatch/],
    [{ receiptProof: earlier.receiptProof }, /InvalidReceiptProof/],
    [
      { receiptProof: proof.receiptProof.with(-1, concat([slice(leaf, 0, -1), "0x01"])) },
      /InvalidReceiptProof/,
    ],
    [{ transactionIndex: 1n }, /InvalidReceiptProof/],
    [{ receiptLogIndex: 1n }, /LogIndexOutOfRange/],
  ] as const)
    await assert.rejects(deliverMessage({ ...proof, ...change } as LogProof), expected);
  const segment = encodeBlock([proof]);
  segment.blocks.unshift(...encodeBlock([earlier]).blocks);
  await assert.rejects(callInbox("deliverMessages", [[segment]]), /HeaderMismatch/);
  const header = await bridge.provider.sendCall("debug_getRawHeader", toHex(proof.height - 1n));
  segment.blocks.splice(1, 0, { header, receipts: [] });
  await callInbox("deliverMessages", [[segment]]);
  assert.deepEqual([await getStatus(earlier), await getStatus(proof)], [DELIVERED, DELIVERED]);
});

test("rejects a failed transaction", async () => {
  await sendMessage(PAYLOADS.accept);
  await sendMessage(PAYLOADS.accept, ["0x12345678"]);
  const [proof] = await finalizeMessages();
  const receipts: object[] = await source.askAnvil("eth_getBlockReceipts", toHex(proof.height));
  const { proofs } = buildListTrie(
    receipts.map((json) => parseReceipt(json, "receipt").encoded),
    [1],
  );
  const receiptProof = proofs.get(1)?.map((node) => toHex(node)) ?? [];
  await assert.rejects(
    deliverMessage({ ...proof, transactionIndex: 1n, receiptProof }),
    /TransactionFailed/,
  );
});

test("rejects a copy of a message from another emitter, at another gateway and on another chain", async () => {
  await sendMessage(PAYLOADS.accept);
  const [proof] = await finalizeMessages();
  await bridge.callSource(bridge.sourceEndpoint, "emitLog", [...proof.log.topics, proof.log.data]);
  await assert.rejects(deliverMessage((await finalizeMessages())[0]), /ForeignLog/);
  const deployGateway = (chainId: number, lightClient: Address) =>
    deployArtifact(destination, PelagicGateway, chainId, outbox.address, lightClient, false);
  await assert.rejects(
    deliverMessage(proof, await deployGateway(CHAIN_ID, bridge.lightClient)),
    /ForeignLog/,
  );
  await assert.rejects(
    deliverMessage(proof, await deployGateway(CHAIN_ID, zeroAddress)),
    /ReceivingDisabled/,
  );
  // The same contract at the same address, as after a fork.
  const setChainId = (id: number) =>
    client.request({ method: "anvil_setChainId", params: [id] } as never);
  await setChainId(5);
  await assert
    .rejects(deliverMessage(proof), /ForeignLog/)
    .finally(() => setChainId(DESTINATION_ID));
  await deliverMessage(proof);
});

test("delivers the rest of a batch beside failing recipients, whose messages can be retried once", async () => {
  const { accept, revert, burnGas, returnLargeOutput, returnWrongSelector, requireMuchGas } =
    PAYLOADS;
  const payloads = [revert, burnGas, returnLargeOutput, returnWrongSelector, requireMuchGas];
  for (const payload of payloads) await sendMessage(payload);
  await sendMessage(accept);
  // After an accepted call, an empty output must not be taken for the selector.
  await sendMessage(accept, [], formatAddress(DESTINATION_ID, RECIPIENT));
  await sendMessage(requireMuchGas, [encodeGasAttribute(1_000_000n)]);
  const proofs = await finalizeMessages();
  const { logs } = await callInbox("deliverMessages", [[encodeBlock(proofs)]]);
  const expected = [...payloads.map(() => FAILED), DELIVERED, FAILED, DELIVERED];
  assert.deepEqual(await Promise.all(proofs.map(getStatus)), expected);

  const failures = parseEventLogs({ ...inbox, logs, eventName: "MessageFailed" });
  const retryMessage = (index: number, change: object = {}) =>
    callInbox("retryMessage", Object.values({ ...failures[index]?.args, ...change }));
  await assert.rejects(retryMessage(0), /refused/);
  await assert.rejects(retryMessage(3), /InvalidRecipientResult/);
  await assert.rejects(retryMessage(0, { payload: accept }), /MessageNotFailed/);
  await retryMessage(4);
  const id = await client.snapshot();
  await callInbox("repairRecipient", [], bridge.endpoint);
  await deliverMessage(proofs[0]);
  assert.equal(await getStatus(proofs[0]), FAILED);
  await retryMessage(0);
  await assert.rejects(retryMessage(0), /MessageNotFailed/);
  assert.deepEqual(
    [await getStatus(proofs[0]), await bridge.countReceipts(proofs[0])],
    [DELIVERED, 1n],
  );
  await client.revert({ id });
});

test("lets no submitter fail a message by withholding gas", async () => {
  await sendMessage(PAYLOADS.requireMuchGas, [encodeGasAttribute(1_000_000n)]);
  const [proof] = await finalizeMessages();
  await assert.rejects(deliverMessage(proof, { gas: 1_100_000n }), /InsufficientGas/);
  await deliverMessage(proof, { gas: 1_400_000n });
  assert.equal(await getStatus(proof), DELIVERED);
});

test("lets no submitter retry a message with less than its gas limit", async () => {
  await sendMessage(PAYLOADS.revert, [encodeGasAttribute(1_000_000n)]);
  const [proof] = await finalizeMessages();
  const { logs } = await deliverMessage(proof);
  const [failure] = parseEventLogs({ ...inbox, logs, eventName: "MessageFailed" });
  const retryMessage = (gas: bigint, change: object = {}) =>
    callInbox("retryMessage", Object.values({ ...failure?.args, ...change }), { gas });
  const id = await client.snapshot();
  await callInbox("repairRecipient", [], bridge.endpoint);
  await assert.rejects(retryMessage(1_000_000n), /InsufficientGas/);
  await assert.rejects(retryMessage(1_000_000n, { gasLimit: 200_000n }), /MessageNotFailed/);
  await retryMessage(1_100_000n);
  assert.equal(await getStatus(proof), DELIVERED);
  await client.revert({ id });
});

test("does not deliver a message again to a recipient that submits its proof", async () => {
  await sendMessage(PAYLOADS.reenter, [encodeGasAttribute(2_000_000n)]);
  const [proof] = await finalizeMessages();
  const data = encodeFunctionData({ ...inbox, functionName: "deliverMessage", args: [proof] });
  await callInbox("setReplayData", [data], bridge.endpoint);
  await deliverMessage(proof);
  assert.equal(await bridge.countReceipts(proof), 1n);
});

test("repeats only a message that it has sent, which is then delivered once", async () => {
  await sendMessage(PAYLOADS.accept);
  const [proof] = await finalizeMessages();
  const { data, topics } = proof.log;
  const event = { ...outbox, eventName: "MessageSent", data, topics: topics as [Hash] } as const;
  const { sendId, sender, recipient, payload, attributes } =
    decodeEventLog({ ...event, strict: true }).args ?? assert.fail();
  const args = [sendId, sender, recipient, payload, attributes];
  const otherSender = formatAddress(CHAIN_ID, bridge.sourceToken.address);
  const otherId = concat([pad("0x01", { size: 24 }), slice(sendId, 24)]);
  const changes = [otherId, otherSender, otherSender, "0x01", [encodeGasAttribute(1n)]];
  for (const [index, value] of changes.entries()) {
    const call = {
      ...outbox,
      functionName: "repeatMessage",
      args: args.with(index, value as never),
    };
    await assert.rejects(source.anvil.client.simulateContract(call as never), /MessageNotSent/);
  }
  await bridge.callSource(outbox, "repeatMessage", args);
  await deliverMessage((await finalizeMessages())[0]);
  await deliverMessage(proof);
  assert.equal(await bridge.countReceipts(proof), 1n);
});

test("repeats no message whose hash differs from the stored one only in its last bit", async () => {
  await sendMessage(PAYLOADS.accept);
  const [{ log }] = await finalizeMessages();
  const event = {
    ...outbox,
    ...log,
    eventName: "MessageSent",
    topics: log.topics as [Hash],
  } as const;
  const { sendId, sender, recipient, payload, attributes } =
    decodeEventLog({ ...event, strict: true }).args ?? assert.fail();
  const args = [sendId, sender, recipient, payload, attributes] as const;
  const types = parseAbiParameters("bytes32, bytes, bytes, bytes, bytes[]");
  const contentHash = keccak256(encodeAbiParameters(types, args));
  // `contentHashes` is the contract's second variable.
  const slot = keccak256(concat([pad(slice(sendId, 24)), pad("0x01")]));
  const simulateRepeat = (value: Hash) =>
    source.anvil.client.simulateContract({
      ...outbox,
      functionName: "repeatMessage",
      args,
      stateOverride: [{ address: outbox.address, stateDiff: [{ slot, value }] }],
    });
  await simulateRepeat(contentHash);
  await assert.rejects(
    simulateRepeat(toHex(BigInt(contentHash) ^ 1n, { size: 32 })),
    /MessageNotSent/,
  );
});

test("refuses to send what could not be delivered", async () => {
  const { recipient } = bridge;
  const simulateSend = (args: unknown[], options: object = {}) =>
    source.anvil.client.simulateContract({
      ...outbox,
      functionName: "sendMessage",
      args,
      ...options,
    } as never);
  const createPayload = (size: number): Hex => pad("0x", { size });
  const gasAttribute = encodeGasAttribute(5_000_000n);
  await simulateSend([recipient, createPayload(16_384), [gasAttribute]]);
  for (const [args, expected] of [
    [[recipient, createPayload(16_385), []], /PayloadTooLarge/],
    [[formatAddress(5, RECIPIENT), "0x", []], /InvalidRecipient/],
    [[formatAddress(DESTINATION_ID, zeroAddress), "0x", []], /InvalidRecipient/],
    [[concat([recipient, "0x00"]), "0x", []], /InvalidRecipient/],
    [[getAddress(RECIPIENT), "0x", []], /InvalidRecipient/],
    [[recipient, "0x", ["0x"]], /UnsupportedAttribute/],
    [[recipient, "0x", [encodeGasAttribute(5_000_001n)]], /InvalidGasAttribute/],
    [[recipient, "0x", [slice(gasAttribute, 0, 35)]], /InvalidGasAttribute/],
    [[recipient, "0x", [gasAttribute, gasAttribute]], /InvalidGasAttribute/],
  ] as const)
    await assert.rejects(simulateSend([...args]), expected);
  await assert.rejects(simulateSend([recipient, "0x", []], { value: 1n }), /ValueNotSupported/);
  const back = [formatAddress(CHAIN_ID, RECIPIENT), "0x", []];
  await assert.rejects(callInbox("sendMessage", back), /SendingDisabled/);
});
