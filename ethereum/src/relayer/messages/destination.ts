/** The gateway that receives. Its bitmap is the only record of what has been delivered. */
import { PelagicGateway } from "pelagic-contracts";
import {
  type Address,
  concat,
  encodeAbiParameters,
  type Hash,
  keccak256,
  numberToHex,
  type PublicClient,
  parseAbiParameters,
  slice,
  zeroAddress,
} from "viem";
import { Problem } from "../../problem.ts";
import type { BlockSelector } from "../../rpc.ts";

const { abi } = PelagicGateway;
const WORD_SIZE = 256;
const FULL_WORD = 2n ** 256n - 1n;
/** About 2.5 million gas. */
const WORDS_PER_CALL = 1024;
/** Of the gateway's `MessageStatus`. */
const FAILED_STATUS = 2;

export interface Pairing {
  readonly chainId: number;
  readonly sourceChainId: number;
  readonly sourceAddress: Address;
}

export class DestinationGateway {
  readonly address: Address;
  readonly #rpc: PublicClient;

  constructor(rpc: PublicClient, address: Address) {
    this.#rpc = rpc;
    this.address = address;
  }

  /** Throws `gateway_mismatch` unless both name each other. */
  async checkPairing(sourceRpc: PublicClient): Promise<Pairing> {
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
    return { chainId, sourceChainId, sourceAddress: own.remoteGateway };
  }

  /** Returns the id of the paired gateway's message with `nonce`. */
  computeSendId({ chainId, sourceChainId, sourceAddress }: Pairing, nonce: number): Hash {
    const route = encodeAbiParameters(parseAbiParameters("uint256, address, uint256, address"), [
      BigInt(sourceChainId),
      sourceAddress,
      BigInt(chainId),
      this.address,
    ]);
    return concat([
      slice(keccak256(route), 0, 24),
      numberToHex(BigInt.asUintN(64, BigInt(nonce)), { size: 8 }),
    ]);
  }

  async hasFailed(sendId: Hash, block: BlockSelector): Promise<boolean> {
    return (
      (await this.#rpc.readContract({ ...this.#createStatusQuery(sendId), ...block })) ===
      FAILED_STATUS
    );
  }

  /** Returns for each of `sendIds` whether it has failed. The request is one call of creation code. */
  async listFailureFlags(sendIds: readonly Hash[]): Promise<boolean[]> {
    const contracts = sendIds.map((sendId) => this.#createStatusQuery(sendId));
    const statuses = await this.#rpc.multicall({
      contracts,
      deployless: true,
      allowFailure: false,
      batchSize: 0,
    });
    return statuses.map((status) => status === FAILED_STATUS);
  }

  #createStatusQuery(sendId: Hash) {
    return {
      abi,
      address: this.address,
      functionName: "getMessageStatus",
      args: [sendId],
    } as const;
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
