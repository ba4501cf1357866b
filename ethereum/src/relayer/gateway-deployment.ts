/** Deploys two gateways that name each other. */
import type { TrustAnchor } from "pelagic-client";
import { PelagicGateway } from "pelagic-contracts";
import { type Address, encodeDeployData, getContractAddress, zeroAddress } from "viem";
import { type Chain, deployContract, deployLightClient } from "./deployment.ts";

/** `anchor` is that of this chain, if Pelagic certifies it. Only such a chain can send. */
export interface GatewayChain extends Chain {
  readonly anchor: TrustAnchor | undefined;
}

export async function deployGateways(
  source: GatewayChain,
  destination: GatewayChain,
): Promise<Record<string, Address>> {
  const [sourceId, destinationId] = await Promise.all([
    source.rpc.getChainId(),
    destination.rpc.getChainId(),
  ]);
  if (sourceId === destinationId)
    throw new Error(`--source-rpc-url and --rpc-url both serve chain ${sourceId}`);
  const deployVerifier = (chain: Chain, { anchor }: GatewayChain): Promise<Address> | Address =>
    anchor ? deployLightClient(chain, anchor) : zeroAddress;
  const [sourceClient, destinationClient] = await Promise.all([
    deployVerifier(source, destination),
    deployVerifier(destination, source),
  ]);
  const deployGateway = (
    chain: GatewayChain,
    ...[remoteId, remote, client]: [number, Address, Address]
  ) => {
    const args = [BigInt(remoteId), remote, client, chain.anchor !== undefined] as const;
    return deployContract(chain, encodeDeployData({ ...PelagicGateway, args }));
  };
  // Both addresses are immutable, so the second is computed before it exists.
  const from = destination.sender.address;
  const nonce = BigInt(await destination.rpc.getTransactionCount({ address: from }));
  const expected = getContractAddress({ from, nonce });
  const sourceGateway = await deployGateway(source, destinationId, expected, sourceClient);
  const gateway = await deployGateway(destination, sourceId, sourceGateway, destinationClient);
  if (gateway !== expected) {
    throw new Error(
      `the destination gateway has the address ${gateway}, expected ${expected}: the endpoint lags, ` +
        `or another program uses ${from}. Use neither gateway, and repeat the command`,
    );
  }
  return {
    source_gateway: sourceGateway,
    destination_gateway: gateway,
    destination_light_client: destinationClient,
    ...(destination.anchor && { source_light_client: sourceClient }),
  };
}
