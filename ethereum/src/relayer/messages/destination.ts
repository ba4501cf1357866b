/** The gateway that receives. Its bitmap is the only record of what has been delivered. */
import { PelagicGateway } from "pelagic-contracts";
import { type Address, type PublicClient, zeroAddress } from "viem";
import { Problem } from "../../problem.ts";
import type { BlockSelector } from "../../rpc.ts";

const { abi } = PelagicGateway;
const WORD_SIZE = 256;
const FULL_WORD = 2n ** 256n - 1n;
/** About 2.5 million gas. */
const WORDS_PER_CALL = 1024;

export class DestinationGateway {
  readonly address: Address;
  readonly #rpc: PublicClient;

  constructor(rpc: PublicClient, address: Address) {
    this.#rpc = rpc;
    this.address = address;
  }

  /** Returns the paired gateway's address. Throws `gateway_mismatch` unless both name each other. */
  async checkPairing(sourceRpc: PublicClient): Promise<Address> {
    const [own, chainId, sourceChainId] = await Promise.all([
      readPairing(this.#rpc, this.address),
      this.#rpc.getChainId(),
      sourceRpc.getChainId(),
    ]);
    const throwMismatch = (text: string): never => {
      throw new Problem("gateway_mismatch", `gateway ${this.address} ${text}`);
    };
    if (own.lightClient === zeroAddress)
      throwMismatch("only sends; --gateway is the one on the chain of --rpc-url that receives");
    if (own.remoteChainId !== BigInt(sourceChainId))
      throwMismatch(
        `receives from chain ${own.remoteChainId}, but --source-rpc-url serves ${sourceChainId}`,
      );
    const { remoteChainId, remoteGateway } = await readPairing(sourceRpc, own.remoteGateway);
    if (remoteChainId !== BigInt(chainId) || BigInt(remoteGateway) !== BigInt(this.address))
      throwMismatch(
        `names ${own.remoteGateway}, which sends to ${remoteGateway} on chain ${remoteChainId}`,
      );
    return own.remoteGateway;
  }

  /** Yields the pending nonces from `firstNonce` up to, but without, `endNonce`. */
  async *iteratePending(
    firstNonce: number,
    endNonce: number,
    block?: BlockSelector,
  ): AsyncGenerator<number> {
    const endIndex = Math.ceil(endNonce / WORD_SIZE);
    for (
      let index = Math.floor(firstNonce / WORD_SIZE);
      index < endIndex;
      index += WORDS_PER_CALL
    ) {
      const args = [BigInt(index), BigInt(Math.min(endIndex - index, WORDS_PER_CALL))] as const;
      const query = { abi, address: this.address, functionName: "getProvedWords", args } as const;
      const words = await this.#rpc.readContract(block ? { ...query, ...block } : query);
      for (const [offset, word] of words.entries()) {
        for (let bit = 0; word !== FULL_WORD && bit < WORD_SIZE; bit++) {
          const nonce = (index + offset) * WORD_SIZE + bit;
          if (nonce >= firstNonce && nonce < endNonce && ((word >> BigInt(bit)) & 1n) === 0n)
            yield nonce;
        }
      }
    }
  }
}

async function readPairing(rpc: PublicClient, address: Address) {
  const [remoteChainId, remoteGateway, lightClient] = await Promise.all([
    rpc.readContract({ abi, address, functionName: "REMOTE_CHAIN_ID" }),
    rpc.readContract({ abi, address, functionName: "REMOTE_GATEWAY" }),
    rpc.readContract({ abi, address, functionName: "LIGHT_CLIENT" }),
  ]);
  return { remoteChainId, remoteGateway, lightClient };
}
