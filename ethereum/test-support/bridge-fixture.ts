/** Two anvil chains with paired gateways. A mock certifier makes the source final on request. */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { PelagicGateway } from "pelagic-contracts";
import type { LogProof } from "pelagic-provider";
import {
  type Abi,
  type Address,
  encodeFunctionData,
  type Hash,
  type Hex,
  parseAbi,
  parseEventLogs,
} from "viem";
import { startCertifiedChain } from "../../clients/provider/test/certified-chain.ts";
import { compileContract } from "../../clients/provider/test/contracts.ts";
import {
  createTemporaryDirectory,
  type Scope,
  waitUntil,
} from "../../clients/test-support/helpers.ts";
import { deployTokens, formatAddress } from "../../examples/token-bridge/token.ts";
import { MESSAGE_TOPICS } from "../src/relayer/messages/message.ts";
import { type Anvil, FUNDED_KEY, startAnvil } from "./anvil.ts";
import { startProvider } from "./provider.ts";
import { type Options, ServiceProcess, writeTemporaryFile } from "./service.ts";

export const DESTINATION_ID = 31_338;
/** The gateway's `MessageStatus`. */
export const [PENDING, DELIVERED, FAILED] = [0, 1, 2];
/** The first byte of a payload for `TestEndpoint`. */
export const PAYLOADS = {
  accept: "0x00",
  revert: "0x01",
  burnGas: "0x02",
  burnGasAfterEstimate: "0x03",
  returnLargeOutput: "0x04",
  returnWrongSelector: "0x05",
  requireMuchGas: "0x06",
  reenter: "0x07",
  acceptOnlyRetryEstimate: "0x08",
} as const;

const endpointSource = readFileSync(new URL("TestEndpoint.sol", import.meta.url), "utf8");
const TestEndpoint = compileContract("TestEndpoint", "prague", endpointSource);
const { abi } = PelagicGateway;

export function encodeGasAttribute(gas: bigint): Hex {
  return encodeFunctionData({ abi: parseAbi(["function minGasLimit(uint256)"]), args: [gas] });
}

export async function deployArtifact(
  { client, waitForReceipt }: Anvil,
  artifact: { abi: Abi; bytecode: Hex },
  ...args: unknown[]
): Promise<{ abi: Abi; address: Address }> {
  const receipt = await waitForReceipt(client.deployContract({ ...artifact, args }));
  return { abi: artifact.abi, address: receipt.contractAddress as Address };
}

export async function createBridgeFixture(scope: Scope, firstHeight = 1) {
  const [source, destination] = await Promise.all([
    startCertifiedChain(scope, { "gas-limit": 400_000_000 }),
    startAnvil(scope, { "chain-id": DESTINATION_ID }),
  ]);
  await source.anvil.client.setAutomine(true);
  const commonOptions = {
    anchor: writeTemporaryFile(
      scope,
      JSON.stringify({ ...source.anchor, first_height: firstHeight }),
    ),
    "source-rpc-url": source.anvil.url,
    "rpc-url": destination.url,
    "private-key-file": writeTemporaryFile(scope, FUNDED_KEY),
  };
  async function deployGateways(options: Options = {}): Promise<Record<string, Address>> {
    const deployment = new ServiceProcess(scope, "deploy-gateways", {
      ...commonOptions,
      confirmations: 0,
      ...options,
    });
    assert.equal(await deployment.waitForExitCode(), 0, deployment.output);
    return JSON.parse(deployment.standardOutput);
  }
  const addresses = await deployGateways();
  const outbox = { abi, address: addresses.source_gateway as Address };
  const inbox = { abi, address: addresses.destination_gateway as Address };
  const [sourceToken, token] = await deployTokens(
    { client: source.anvil.client, gateway: outbox.address },
    { client: destination.client, gateway: inbox.address },
  );
  const sourceEndpoint = await deployArtifact(source.anvil, TestEndpoint);
  const endpoint = await deployArtifact(destination, TestEndpoint);
  const recipient = formatAddress(DESTINATION_ID, endpoint.address);
  const provider = source.createProvider();
  const destinationProxy = await startProvider(scope, destination.url);
  await source.anvil.client.setAutomine(false);
  let nonce = await source.anvil.client.getTransactionCount(source.anvil.client.account);

  /** Adds a transaction to the next source block. */
  function callSource(
    contract: { abi: Abi; address: Address },
    functionName: string,
    args: unknown[],
    gas = 400_000n,
  ): Promise<Hash> {
    const fees = { maxFeePerGas: 10n ** 11n, maxPriorityFeePerGas: 1n };
    const call = { ...contract, ...fees, functionName, args, gas, nonce: nonce++ };
    return source.anvil.client.writeContract(call);
  }

  const getStatus = ({ log }: LogProof): Promise<number> =>
    destination.client.readContract({
      ...inbox,
      functionName: "getMessageStatus",
      args: [log.topics[1] as Hash],
    });

  return {
    source,
    destination,
    destinationProxy,
    provider,
    lightClient: addresses.destination_light_client as Address,
    outbox,
    inbox,
    token,
    sourceToken,
    endpoint,
    sourceEndpoint,
    recipient,
    deployGateways,
    callSource,
    getStatus,
    sendMessage: (payload: Hex, attributes: Hex[] = [], to = recipient) =>
      callSource(outbox, "sendMessage", [to, payload, attributes], 900_000n),
    transferToken: (to: Address) =>
      callSource(sourceToken, "crosschainTransfer", [formatAddress(DESTINATION_ID, to), 1n]),
    /** Mines a final block, and returns the proofs of its messages. */
    finalizeMessages: async (): Promise<[LogProof, ...LogProof[]]> =>
      (await provider.proveBlockLogs(await source.finalizeBlocks(), {
        topics: MESSAGE_TOPICS,
      })) as never,
    waitForDelivery: async (proofs: readonly LogProof[]): Promise<void> => {
      for (const proof of proofs) await waitUntil("a delivery", () => getStatus(proof));
    },
    /** Returns how often `endpoint` has accepted the message. */
    countReceipts: ({ log }: LogProof) =>
      destination.client.readContract({
        ...endpoint,
        functionName: "receiptCounts",
        args: [log.topics[1]],
      }),
    /** Returns the receipts of the transactions that have delivered or failed a message. */
    async listDeliveries() {
      const logs = await destination.client.getLogs({ address: inbox.address, fromBlock: 0n });
      const hashes = new Set(parseEventLogs({ abi, logs }).map((log) => log.transactionHash));
      return Promise.all(
        Array.from(hashes, (hash) => destination.client.getTransactionReceipt({ hash })),
      );
    },
    startRelayer: (options: Options = {}, relayerScope = scope) =>
      new ServiceProcess(relayerScope, "relayer", {
        ...commonOptions,
        "rpc-url": destinationProxy.url,
        url: source.endpoint,
        gateway: inbox.address,
        "state-directory": createTemporaryDirectory(relayerScope),
        ...options,
      }),
  };
}
