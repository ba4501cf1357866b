/** Delivers the messages of a pair of gateways. It stores nothing, so a restart loses nothing. */
import { setTimeout } from "node:timers/promises";
import { createVerifiedProvider, ProviderError } from "pelagic-provider";
import type { Address, PublicClient } from "viem";
import type { Endpoint } from "../../endpoint.ts";
import type { RpcOptions } from "../../options.ts";
import { Problem } from "../../problem.ts";
import { createRpcClient } from "../../rpc.ts";
import { Service } from "../../service.ts";
import { createRelayClient } from "../relay-client.ts";
import type { RelayerOptions } from "../relayer.ts";
import type { TransactionSender } from "../transaction-sender.ts";
import { Deliverer, type DeliveryPolicy, type DeliveryRoute } from "./deliverer.ts";
import { DestinationGateway } from "./destination.ts";
import { MessageQueue } from "./queue.ts";
import { SourceGateway } from "./source.ts";

const POLL_INTERVAL_MS = 250;

export interface MessageOptions extends RelayerOptions, RpcOptions, DeliveryPolicy {
  readonly gateway: Address;
  readonly sourceRpcUrl: Endpoint;
}

export async function runMessageRelayer(
  rpc: PublicClient,
  sender: TransactionSender,
  options: MessageOptions,
): Promise<void> {
  const { anchor, url, sourceRpcUrl, rpcTimeoutMs } = options;
  const service = new Service("relayer");
  const sourceRpc = createRpcClient(sourceRpcUrl, rpcTimeoutMs);
  const provider = createVerifiedProvider({
    client: createRelayClient(service, anchor, url),
    rpcUrl: sourceRpcUrl.origin,
    rpcFetch: (_url, init) => sourceRpcUrl.sendRequest("", init),
    rpcTimeoutMs,
  });
  const destination = new DestinationGateway(rpc, options.gateway);
  const pendingGauge = service.createGauge("pending_messages", "Messages that await delivery.");
  const skippedGauge = service.createGauge(
    "skipped_messages",
    "Messages that it leaves to others.",
  );
  await service.startListening(options.listen);
  void service.repeatTask("inclusion", POLL_INTERVAL_MS, async () => sender.checkPolling());

  async function connectGateways(): Promise<DeliveryRoute & { deliverer: Deliverer }> {
    const source = new SourceGateway(
      sourceRpc,
      provider,
      await destination.checkPairing(sourceRpc),
    );
    const queue = new MessageQueue(source, destination);
    const route = { source, destination, queue, rpc, sender };
    return { ...route, deliverer: new Deliverer(route, options, service.logger) };
  }

  let connection: Awaited<ReturnType<typeof connectGateways>> | undefined;
  void service.repeatTask("blocks", POLL_INTERVAL_MS, () =>
    convertErrors(async () => {
      pendingGauge.set(connection?.queue.pendingCount ?? 0);
      skippedGauge.set(connection?.queue.skippedCount ?? 0);
      connection?.queue.checkDeferrals();
      connection?.source.checkProgress(options.stallTimeoutMs);
    }),
  );
  await service.repeatTask("messages", 0, () =>
    convertErrors(async () => {
      connection ??= await connectGateways();
      const hasSent = await connection.deliverer.deliverBatch();
      await setTimeout(hasSent ? options.minIntervalMs : POLL_INTERVAL_MS);
    }),
  );
}

async function convertErrors(runStep: () => Promise<void>): Promise<void> {
  try {
    await runStep();
  } catch (error) {
    if (!(error instanceof ProviderError)) throw error;
    const code = error.reason === "certificate_unavailable" ? "no_certificates" : "rpc_failed";
    throw new Problem(code, `the source chain: ${error.message}`);
  }
}
