/**
 * Makes a chain node's `finalized` tag follow the certificates.
 *
 * The Engine API sets the head and that tag in one call, which has no precondition. A head that was
 * read before another client's call is therefore stale, and would undo that call. So the consensus
 * client's calls pass through `relayUpdate`, and one lock orders them with this process's own.
 *
 * Invariants:
 * - An own update names the head that the node has, so it moves none.
 * - `finalized` only rises, and only to a certified ancestor of the head.
 * - A consensus client's head that is known to contradict a certificate does not reach the node.
 */
import pLimit from "p-limit";
import { type Hash, zeroHash } from "viem";
import type { Header } from "../adapter/chain.ts";
import { createDivergenceProblem } from "../adapter/divergence.ts";
import { Problem } from "../problem.ts";
import type { CertifiedBlock, CertifiedBlocks } from "./certified-blocks.ts";
import type { EngineClient, ForkChoice, ForkChoiceResult } from "./engine-client.ts";

export type CertificateSource = Pick<CertifiedBlocks, "getNewest" | "findHighest">;

export interface FinalityStatus {
  /** The height of the node's `finalized` tag, or -1. */
  readonly finalizedHeight: number;
  /** Whether the head changed during the step, so that the next one can succeed at once. */
  readonly isInterrupted: boolean;
}

export class Finalizer {
  readonly #engine: EngineClient;
  readonly #certificates: CertificateSource;
  readonly #hasProxy: boolean;
  readonly #runExclusively = pLimit(1);
  /** The consensus client's last update. A new object stands for each one. */
  #lastUpdate: { readonly headHash: string; isValid: boolean } | undefined;

  constructor(engine: EngineClient, certificates: CertificateSource, hasProxy: boolean) {
    this.#engine = engine;
    this.#certificates = certificates;
    this.#hasProxy = hasProxy;
  }

  /** Raises `finalized` to the head's highest certified ancestor. */
  async advanceFinality(): Promise<FinalityStatus> {
    const [engine, lastUpdate] = [this.#engine, await this.#runExclusively(() => this.#lastUpdate)];
    const finalizedHeight = (await engine.getTaggedBlock("finalized"))?.height ?? -1;
    const unchanged = { finalizedHeight, isInterrupted: false };
    if (finalizedHeight >= (this.#certificates.getNewest()?.height ?? -1)) return unchanged;
    const [head, safe] = await Promise.all([
      engine.chain.getHead(0),
      engine.getTaggedBlock("safe"),
    ]);
    const final = await this.#certificates.findHighest(head.height);
    if (final === undefined || final.height <= finalizedHeight) return unchanged;
    await this.#checkAncestor(head, final);
    const choice = await this.#createForkChoice(head, safe, final);

    return this.#runExclusively(async () => {
      const latest = await engine.chain.getHead(0);
      if (this.#lastUpdate !== lastUpdate || latest.block_hash !== head.block_hash)
        return { finalizedHeight, isInterrupted: true };
      if (this.#hasProxy && lastUpdate?.headHash !== head.block_hash) {
        // The node may still be synchronizing to the consensus client's head.
        if (lastUpdate && !lastUpdate.isValid) return unchanged;
        throw new Problem(
          "engine_bypassed",
          `no consensus client has set the head 0x${head.block_hash} through --engine-listen since ` +
            `this process started, so height ${final.height} is not finalized`,
        );
      }
      await engine.updateForkChoice(choice);
      return { finalizedHeight: final.height, isInterrupted: false };
    });
  }

  /**
   * Passes a consensus client's `requested` fork choice to `sendUpdate`, with the certified block as
   * `finalized`. Returns false instead if its head is an ancestor of the finalized block, which the
   * Engine API lets a node ignore. Throws `chain_diverged` if the head is on another branch.
   */
  relayUpdate(
    requested: ForkChoice,
    sendUpdate: (choice: ForkChoice) => Promise<ForkChoiceResult | undefined>,
  ): Promise<boolean> {
    return this.#runExclusively(async () => {
      const choice = await this.#amendForkChoice(requested);
      if (choice === undefined) return false;
      const update = { headHash: choice.headBlockHash.slice(2).toLowerCase(), isValid: false };
      this.#lastUpdate = update;
      update.isValid = (await sendUpdate(choice))?.payloadStatus?.status === "VALID";
      return true;
    });
  }

  async #amendForkChoice(requested: ForkChoice): Promise<ForkChoice | undefined> {
    const engine = this.#engine;
    const [head, safe, finalized] = await Promise.all([
      engine.findBlock(requested.headBlockHash),
      requested.safeBlockHash === zeroHash ? undefined : engine.findBlock(requested.safeBlockHash),
      engine.getTaggedBlock("finalized"),
    ]);
    if (head && finalized && head.height < finalized.height) {
      await this.#checkAncestor(head, await engine.chain.getBlockByHeight(head.height));
      return undefined;
    }
    const newest = this.#certificates.getNewest();
    const isNewer =
      head && newest && newest.height <= head.height && newest.height > (finalized?.height ?? -1);
    const final = isNewer ? newest : finalized;
    if (head && final) {
      try {
        await this.#checkAncestor(head, final);
        return await this.#createForkChoice(head, safe, final);
      } catch (error) {
        if (Problem.fromError(error).code === "chain_diverged") throw error;
      }
    }
    // Without the head's ancestors, only the node can check them.
    const hash = formatHash(finalized);
    return {
      ...requested,
      safeBlockHash: finalized ? hash : requested.safeBlockHash,
      finalizedBlockHash: hash,
    };
  }

  /** Throws `chain_diverged` unless `head` is `final` or descends from it. */
  async #checkAncestor(head: Header, final: CertifiedBlock): Promise<void> {
    const { height, block_hash: certifiedHash } = final;
    const { block_hash: chainHash } = await this.#engine.chain.limitHeight(head, height);
    if (chainHash !== certifiedHash)
      throw createDivergenceProblem({ height, chainHash, certifiedHash });
  }

  /** Keeps `safe` if it lies between `final` and `head`. */
  async #createForkChoice(
    head: Header,
    safe: Header | undefined,
    final: CertifiedBlock,
  ): Promise<ForkChoice> {
    const isSafeKept =
      safe !== undefined &&
      safe.height > final.height &&
      (await this.#engine.chain.limitHeight(head, safe.height)).block_hash === safe.block_hash;
    return {
      headBlockHash: formatHash(head),
      safeBlockHash: formatHash(isSafeKept ? safe : final),
      finalizedBlockHash: formatHash(final),
    };
  }
}

/** The zero hash leaves a tag unset. */
function formatHash(block: CertifiedBlock | undefined): Hash {
  return block ? `0x${block.block_hash}` : zeroHash;
}
