/** Deploys a contract once, without relying on a receipt. */
import { encodeConstructorArguments, type TrustAnchor } from "pelagic-client";
import { PelagicLightClient } from "pelagic-contracts";
import {
  type Address,
  encodeDeployData,
  getContractAddress,
  type Hex,
  type PublicClient,
  withRetry,
} from "viem";
import { describeError, Problem } from "../problem.ts";
import { type Operation, RevertError, type TransactionSender } from "./transaction-sender.ts";

const RETRY_COUNT = 9;
const RETRY_DELAY_MS = 500;

export interface Chain {
  readonly rpc: PublicClient;
  readonly sender: TransactionSender;
}

export function deployLightClient(chain: Chain, anchor: TrustAnchor): Promise<Address> {
  const args = encodeConstructorArguments(anchor);
  return deployContract(chain, encodeDeployData({ ...PelagicLightClient, args }));
}

/** Returns the address of the contract that the creation code `data` has created. */
export async function deployContract({ rpc, sender }: Chain, data: Hex): Promise<Address> {
  /** Each nonce that a transaction may have been sent with. */
  const nonces = new Set<number>();
  const computeAddress = (nonce: number): Address =>
    getContractAddress({ from: sender.address, nonce: BigInt(nonce) });
  let deploymentNonce = 0;
  const operation: Operation = async ({ block, nonce }) => {
    for (deploymentNonce of [...nonces].filter((candidate) => candidate < nonce)) {
      // A pending transaction of an earlier process may have deployed another trust anchor there.
      const [code, expected] = await Promise.all([
        rpc.getCode({ address: computeAddress(deploymentNonce), ...block }),
        rpc.call({ data }),
      ]);
      if (!expected.data) throw new Problem("rpc_failed", "eth_call returned no runtime code");
      if (code === expected.data) return undefined;
    }
    deploymentNonce = nonce;
    nonces.add(nonce);
    return { data };
  };
  await withRetry(() => sender.applyOperation(operation), {
    retryCount: RETRY_COUNT,
    delay: RETRY_DELAY_MS,
    shouldRetry: ({ error }) => {
      if (error instanceof RevertError) return false;
      console.error(`retrying: ${describeError(error)}`);
      return true;
    },
  });
  return computeAddress(deploymentNonce);
}
