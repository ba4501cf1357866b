/**
 * The gateway that sends. Its server only says where to look: each message comes from a verified
 * final block, so a lying server can delay one, but cannot make the relayer pay for a false one.
 */
import { PelagicGateway } from "pelagic-contracts";
import type { VerifiedProvider } from "pelagic-provider";
import { type Address, type Hex, numberToHex, type PublicClient } from "viem";
import { Problem } from "../../problem.ts";
import type { Segment } from "./batch.ts";
import { decodeMessages, MESSAGE_TOPICS, type Message } from "./message.ts";

const { abi } = PelagicGateway;

export class SourceGateway {
  readonly #rpc: PublicClient;
  readonly #provider: VerifiedProvider;
  readonly #address: Address;
  /** Since when a message has waited above this final height. */
  #wait: { readonly finalHeight: bigint; readonly startTimeMs: number } | undefined;

  constructor(rpc: PublicClient, provider: VerifiedProvider, address: Address) {
    this.#rpc = rpc;
    this.#provider = provider;
    this.#address = address;
  }

  /** Counts the messages that are not final yet, too. */
  async getNextNonce(): Promise<number> {
    const address = this.#address;
    return Number(await this.#rpc.readContract({ abi, address, functionName: "nextNonce" }));
  }

  /** Returns, by ascending height, those of `nonces` whose blocks are final. */
  async locateMessages(nonces: readonly number[]): Promise<Map<bigint, number[]>> {
    const blocks = new Map<bigint, number[]>();
    if (nonces.length === 0) {
      this.#wait = undefined;
      return blocks;
    }
    const args = [nonces.map(BigInt)] as const;
    const [heights, finalHeight] = await Promise.all([
      this.#rpc.readContract({ abi, address: this.#address, functionName: "getSendHeights", args }),
      this.#provider.request({ method: "eth_blockNumber" }).then(BigInt),
    ]);
    if (heights.every((height) => height <= finalHeight)) this.#wait = undefined;
    else if (this.#wait?.finalHeight !== finalHeight)
      this.#wait = { finalHeight, startTimeMs: performance.now() };
    for (const [index, nonce] of nonces.entries()) {
      const height = heights[index] ?? 0n;
      if (height === 0n || height > finalHeight) continue;
      blocks.set(height, [...(blocks.get(height) ?? []), nonce]);
    }
    return blocks;
  }

  /** Throws `no_certificates` if a message has waited for `timeoutMs` without a new final height. */
  checkProgress(timeoutMs: number): void {
    if (!this.#wait || performance.now() - this.#wait.startTimeMs <= timeoutMs) return;
    const text = `a message waits, and the final height has been ${this.#wait.finalHeight} for over ${timeoutMs} ms`;
    throw new Problem("no_certificates", text);
  }

  /** Includes those that `repeatMessage` has emitted in this block. */
  async listMessages(height: bigint): Promise<Message[]> {
    const filter = { address: this.#address, topics: MESSAGE_TOPICS };
    return decodeMessages(await this.#provider.proveBlockLogs(height, filter));
  }

  listHeaders({ firstHeight, messages }: Segment): Promise<Hex[]> {
    const length = Number((messages.at(-1) as Message).proof.height - firstHeight) + 1;
    const getHeader = (_: unknown, offset: number): Promise<Hex> =>
      this.#provider.request({
        method: "debug_getRawHeader",
        params: [numberToHex(firstHeight + BigInt(offset))],
      });
    return Promise.all(Array.from({ length }, getHeader));
  }
}
