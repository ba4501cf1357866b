/** Deploys two gateways that name each other, and returns their addresses only once both are final. */
import type { TrustAnchor } from "pelagic-client";
import { PelagicGateway } from "pelagic-contracts";
import { type Address, encodeDeployData, getContractAddress, zeroAddress } from "viem";
import { readConfirmed } from "../rpc.ts";
import { type Chain, Deployment } from "./deployment.ts";
import { Finality } from "./finality.ts";

/** `anchor` is that of this chain, if Pelagic certifies it. Only such a chain can send. */
export interface GatewayChain extends Chain {
  readonly anchor: TrustAnchor | undefined;
}

export async function deployGateways(
  source: GatewayChain,
  destination: GatewayChain,
  confirmationCount: number | undefined,
): Promise<Record<string, Address>> {
  const [sourceId, destinationId] = await Promise.all([
    readConfirmed("the source's chain id", () => source.rpc.getChainId()),
    readConfirmed("the destination's chain id", () => destination.rpc.getChainId()),
  ]);
  if (sourceId === destinationId)
    throw new Error(`--source-rpc-url and --rpc-url both serve chain ${sourceId}`);
  const [sourceFinality, destinationFinality] = await Promise.all([
    Finality.detect(source.rpc, sourceId, confirmationCount),
    Finality.detect(destination.rpc, destinationId, confirmationCount),
  ]);
  const [sourceDeployment, destinationDeployment] = [
    new Deployment(source),
    new Deployment(destination),
  ];
  const [sourceClient, destinationClient] = await Promise.all([
    destination.anchor ? sourceDeployment.deployLightClient(destination.anchor) : zeroAddress,
    source.anchor ? destinationDeployment.deployLightClient(source.anchor) : zeroAddress,
  ]);
  const encodeGateway = (
    chain: GatewayChain,
    ...[remoteId, remote, client]: [number, Address, Address]
  ) => {
    const args = [BigInt(remoteId), remote, client, chain.anchor !== undefined] as const;
    return encodeDeployData({ ...PelagicGateway, args });
  };
  // Both addresses are immutable, so the second is computed before it exists.
  const from = destination.sender.address;
  const nonce = await readConfirmed("the account's nonce", () =>
    destination.rpc.getTransactionCount({ address: from }),
  );
  const expected = getContractAddress({ from, nonce: BigInt(nonce) });
  const sourceGateway = await sourceDeployment.deployContract(
    encodeGateway(source, destinationId, expected, sourceClient),
  );
  const gateway = await destinationDeployment.deployContract(
    encodeGateway(destination, sourceId, sourceGateway, destinationClient),
  );
  if (gateway !== expected) {
    throw new Error(
      `the destination gateway has the address ${gateway}, expected ${expected}: the endpoint lags, ` +
        `or another program uses ${from}. Use neither gateway, and repeat the command`,
    );
  }
  const addresses = {
    source_gateway: sourceGateway,
    destination_gateway: gateway,
    destination_light_client: destinationClient,
    ...(destination.anchor && { source_light_client: sourceClient }),
  };
  console.error(`waiting for the finality of ${JSON.stringify(addresses).toLowerCase()}`);
  await Promise.all([
    sourceDeployment.waitForFinality(sourceFinality),
    destinationDeployment.waitForFinality(destinationFinality),
  ]);
  return addresses;
}
