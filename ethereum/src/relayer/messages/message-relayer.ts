/** Delivers the messages of a pair of gateways. It stores only its budget, so a restart loses no message. */

import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { createVerifiedProvider, ProviderError } from "pelagic-provider";
import type { Address, PublicClient } from "viem";
import type { Endpoint } from "../../endpoint.ts";
import type { RpcOptions } from "../../options.ts";
import { getDefaultStateDirectory } from "../../options.ts";
import { describeError, Problem } from "../../problem.ts";
import { createRpcClient } from "../../rpc.ts";
import { Service } from "../../service.ts";
import { createRelayClient } from "../relay-client.ts";
import type { RelayerOptions } from "../relayer.ts";
import type { TransactionSender } from "../transaction-sender.ts";
import { Budget } from "./budget.ts";
import { Deliverer } from "./deliverer.ts";
import { DestinationGateway } from "./destination.ts";
import type { DeliveryPolicy } from "./policy.ts";
import { MessageQueue } from "./queue.ts";
import { Retrier, type RetryRoute } from "./retrier.ts";
import { SourceGateway } from "./source.ts";
import { SpendingHistory } from "./spending.ts";

const POLL_INTERVAL_MS = 250;
const FAILURE_SCAN_INTERVAL_MS = 2000;
const SERVER_CHECK_INTERVAL_MS = 1000;
/** As for other requests. The queue repeats a block that stays unreadable. */
const RETRY_TIMEOUT_MS = 1100;

export interface MessageOptions extends RelayerOptions, RpcOptions, DeliveryPolicy {
  readonly gateway: Address;
  readonly sourceRpcUrl: Endpoint;
  readonly stateDirectory?: string;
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
    retryTimeoutMs: RETRY_TIMEOUT_MS,
  });
  const destination = new DestinationGateway(rpc, options.gateway);
  const history = new SpendingHistory(rpc, destination.address, sender.address);
  const pendingGauge = service.createGauge("pending_messages", "Messages that await delivery.");
  const skippedGauge = service.createGauge(
    "skipped_messages",
    "Messages that it leaves to others.",
  );
  await service.startListening(options.listen);
  void service.repeatTask("inclusion", POLL_INTERVAL_MS, async () => sender.checkPolling());

  async function connectGateways(): Promise<RetryRoute & { retrier: Retrier }> {
    const pairing = await destination.checkPairing(sourceRpc);
    const { chainId, sourceAddress } = pairing;
    const source = new SourceGateway(sourceRpc, provider, sourceAddress, anchor.firstHeight);
    const getDirectory = (): string => options.stateDirectory ?? getDefaultStateDirectory();
    const fileName =
      `budget-${chainId}-${destination.address}-${sender.address}.json`.toLowerCase();
    const budget = new Budget(
      options.dailyBudgetPercent,
      () => join(getDirectory(), fileName),
      (message) => service.logWarning({ option: "state-directory" }, message),
      Date.now(),
    );
    await budget.restoreBalances(() =>
      history.listBalances((error) =>
        service.logger.warn(
          `--state-directory has no budget, and it may omit fees of the last day: ${describeError(error)}`,
        ),
      ),
    );
    const queue = new MessageQueue(source, destination);
    const route = { source, destination, queue, budget, rpc, sender };
    const retryRoute = {
      ...route,
      pairing,
      deliverer: new Deliverer(route, options, service.logger),
    };
    return { ...retryRoute, retrier: new Retrier(retryRoute, options, service.logger) };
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
  void service.repeatTask("source", SERVER_CHECK_INTERVAL_MS, () =>
    convertErrors(async () => connection?.source.checkServerHeight(options.stallTimeoutMs)),
  );
  void service.repeatTask("failures", FAILURE_SCAN_INTERVAL_MS, () =>
    convertErrors(async () => connection?.retrier.findRetry()),
  );
  await service.repeatTask("messages", 0, () =>
    convertErrors(async () => {
      connection ??= await connectGateways();
      try {
        const hasSent = await connection.deliverer.deliverBatch();
        await setTimeout(hasSent ? options.minIntervalMs : POLL_INTERVAL_MS);
      } finally {
        // Every batch fails while a deferred message is always due.
        if (await connection.retrier.sendRetry()) await setTimeout(options.minIntervalMs);
      }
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
