/**
 * The gateway that sends. Its server only says where to look: each message comes from a verified
 * final block, so a lying server can delay one, but cannot make the relayer pay for a false one.
 */
import { PelagicGateway } from "pelagic-contracts";
import type { LogProof, VerifiedProvider } from "pelagic-provider";
import { type Address, type Hex, numberToHex, type PublicClient } from "viem";
import { Problem } from "../../problem.ts";
import { readConfirmed } from "../../rpc.ts";
import { getMaximum } from "../fees.ts";
import type { Segment } from "./batch.ts";
import { decodeMessages, getNonce, MESSAGE_TOPICS, type Message } from "./message.ts";

const { abi } = PelagicGateway;

export class SourceGateway {
  readonly #rpc: PublicClient;
  readonly #provider: VerifiedProvider;
  readonly #address: Address;
  readonly #firstHeight: bigint;
  /** Since when the server has been below this final height. */
  #lag: { readonly finalHeight: bigint; readonly startTimeMs: number } | undefined;
  /** Since when a message has waited above this final height. */
  #wait: { readonly finalHeight: bigint; readonly startTimeMs: number } | undefined;

  /** `firstHeight` is that of the trust anchor. */
  constructor(
    rpc: PublicClient,
    provider: VerifiedProvider,
    address: Address,
    firstHeight: bigint,
  ) {
    this.#firstHeight = firstHeight;
    this.#rpc = rpc;
    this.#provider = provider;
    this.#address = address;
  }

  /** Counts the messages that are not final yet, too. */
  async getNextNonce(): Promise<number> {
    const address = this.#address;
    return Number(await this.#rpc.readContract({ abi, address, functionName: "nextNonce" }));
  }

  /** Returns, by height, those of `nonces` whose blocks are final. */
  async locateMessages(nonces: readonly number[]): Promise<Map<bigint, number[]>> {
    const blocks = new Map<bigint, number[]>();
    if (nonces.length === 0) {
      this.#wait = undefined;
      return blocks;
    }
    const [heights, finalHeight] = await Promise.all([
      this.listSendHeights(nonces),
      this.#getFinalHeight(),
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

  /** Throws `rpc_failed` if the server has lacked a final block for `timeoutMs`, which hides its messages. */
  async checkServerHeight(timeoutMs: number): Promise<void> {
    const [finalHeight, serverHeight] = await Promise.all([
      this.#getFinalHeight(),
      this.#rpc.getBlockNumber(),
    ]);
    if (!this.#lag || serverHeight >= this.#lag.finalHeight)
      this.#lag =
        serverHeight < finalHeight ? { finalHeight, startTimeMs: performance.now() } : undefined;
    if (!this.#lag || performance.now() - this.#lag.startTimeMs <= timeoutMs) return;
    const text = `--source-rpc-url is at height ${serverHeight}, and has lacked the final block ${this.#lag.finalHeight} for over ${timeoutMs} ms`;
    throw new Problem("rpc_failed", text);
  }

  /** Omits the logs of `repeatMessage`, with which anyone could change what a message costs. */
  async listMessages(height: bigint): Promise<Message[]> {
    const filter = { address: this.#address, topics: MESSAGE_TOPICS };
    const certifiedHeight = getMaximum(height, this.#firstHeight);
    const firstProofs = new Map<number, LogProof>();
    for (const proof of await this.#provider.proveBlockLogs(height, filter, certifiedHeight))
      if (!firstProofs.has(getNonce(proof))) firstProofs.set(getNonce(proof), proof);
    const sendHeights = await readConfirmed(`the send heights of block ${height}`, () =>
      this.listSendHeights([...firstProofs.keys()]),
    );
    if (sendHeights.includes(0n))
      throw new Problem("rpc_failed", `--source-rpc-url lacks the state of block ${height}`);
    const proofs = [...firstProofs.values()].filter((_, index) => sendHeights[index] === height);
    return decodeMessages(proofs, certifiedHeight);
  }

  listHeaders({ firstHeight, messages }: Segment): Promise<Hex[]> {
    const length = Number((messages.at(-1) as Message).certifiedHeight - firstHeight) + 1;
    const getHeader = (_: unknown, offset: number): Promise<Hex> =>
      this.#provider.request({
        method: "debug_getRawHeader",
        params: [numberToHex(firstHeight + BigInt(offset))],
      });
    return Promise.all(Array.from({ length }, getHeader));
  }

  listSendHeights(nonces: readonly number[]): Promise<readonly bigint[]> {
    const args = [nonces.map(BigInt)] as const;
    return this.#rpc.readContract({
      abi,
      address: this.#address,
      functionName: "getSendHeights",
      args,
    });
  }

  async #getFinalHeight(): Promise<bigint> {
    return BigInt(await this.#provider.request({ method: "eth_blockNumber" }));
  }
}
