import { ExampleToken } from "pelagic-contracts";
import { type Address, concat, getContractAddress, type Hex, numberToBytes, toHex } from "viem";
import type { Anvil } from "../../ethereum/test-support/anvil.ts";

export const SUPPLY = 10n ** 24n;

interface Side {
  readonly client: Anvil["client"];
  readonly gateway: Address;
}

/** Returns an ERC-7930 address: the version, the chain type, and both parts with their lengths. */
export function formatAddress(chainId: number, address: Address): Hex {
  const reference = numberToBytes(chainId);
  return concat([
    "0x00010000",
    toHex(reference.length, { size: 1 }),
    toHex(reference),
    "0x14",
    address,
  ]);
}

/** Deploys an `ExampleToken` on each chain. The source's deployer gets the whole supply. */
export async function deployTokens(source: Side, destination: Side) {
  const deployToken = async ({ client, gateway }: Side, remoteToken: Address, supply: bigint) => {
    const hash = await client.deployContract({
      ...ExampleToken,
      args: [gateway, remoteToken, supply],
    });
    const { contractAddress } = await client.waitForTransactionReceipt({ hash });
    return { abi: ExampleToken.abi, address: contractAddress as Address };
  };
  // Each names the other, so the second address is computed before it exists.
  const from = destination.client.account.address;
  const nonce = BigInt(await destination.client.getTransactionCount({ address: from }));
  const sourceToken = await deployToken(source, getContractAddress({ from, nonce }), SUPPLY);
  return [sourceToken, await deployToken(destination, sourceToken.address, 0n)] as const;
}
