/** Keeps a light client at the newest certificate. It stores nothing, so a restart loses nothing. */
import { setTimeout } from "node:timers/promises";
import type { TrustAnchor } from "pelagic-client";
import type { Endpoint } from "../endpoint.ts";
import type { ListenAddress } from "../options.ts";
import { Service } from "../service.ts";
import { CertificateFollower } from "./certificate-follower.ts";
import type { LightClient } from "./light-client.ts";
import { addProofRoute } from "./proof-route.ts";
import { createRelayClient } from "./relay-client.ts";
import type { TransactionSender } from "./transaction-sender.ts";

/** How often an idle relayer reads the contract, which a reorganization may have rolled back. */
const CONTRACT_POLL_INTERVAL_MS = 1000;
const STALL_CHECK_INTERVAL_MS = 100;

export interface RelayerOptions {
  readonly anchor: TrustAnchor;
  readonly url: readonly Endpoint[];
  readonly minIntervalMs: number;
  readonly stallTimeoutMs: number;
  /** The file's content. */
  readonly proofTokenFile?: string;
  readonly listen: ListenAddress;
}

export async function runRelayer(
  lightClient: LightClient,
  sender: TransactionSender,
  options: RelayerOptions,
): Promise<void> {
  const service = new Service("relayer");
  const client = createRelayClient(service, options.anchor, options.url);
  const follower = new CertificateFollower();
  addProofRoute(service, client, lightClient, options.proofTokenFile);
  await service.startListening(options.listen);

  const finalGauge = service.createGauge("final_height", "The highest verified height.");
  void service.repeatTask("certificates", STALL_CHECK_INTERVAL_MS, async () => {
    finalGauge.set(Number(follower.getNewest()?.height ?? 0));
    follower.checkProgress(options.stallTimeoutMs);
  });

  void service.repeatTask("inclusion", STALL_CHECK_INTERVAL_MS, async () => sender.checkPolling());

  const contractGauge = service.createGauge("contract_height", "The light client's latestHeight.");
  let nextUpdateTimeMs = 0;
  /** The lowest height whose update has failed, and may still be included. */
  let unconfirmedHeight: bigint | undefined;
  const startInterval = (): void => {
    nextUpdateTimeMs = performance.now() + options.minIntervalMs;
    unconfirmedHeight = undefined;
  };
  void service.repeatTask("updates", 0, async () => {
    const contractHeight = await lightClient.getLatestHeight();
    contractGauge.set(Number(contractHeight));
    // A contract with another anchor can be ahead of this chain, and then needs no update.
    const newest = follower.getNewest();
    if (newest) await lightClient.checkAnchor(newest);
    if (unconfirmedHeight !== undefined && contractHeight >= unconfirmedHeight) startInterval();
    const delayMs = nextUpdateTimeMs - performance.now();
    if (delayMs > 0) return setTimeout(Math.min(delayMs, CONTRACT_POLL_INTERVAL_MS));
    const successor = await follower.waitForSuccessor(contractHeight, CONTRACT_POLL_INTERVAL_MS);
    if (successor === undefined) return;
    let certificate = successor;
    const hash = await lightClient.recordCertificate(() => {
      certificate = follower.getNewest() ?? successor;
      unconfirmedHeight ??= certificate.height;
      return certificate;
    });
    service.logger.info(
      { height: certificate.height, transaction_hash: hash },
      "recorded a height",
    );
    startInterval();
  });
  await follower.followChain(client);
}
