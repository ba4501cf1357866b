/**
 * Makes a chain node's `finalized` tag follow the certificates.
 *
 * The Engine API sets the head and that tag in one call, which has no precondition. A head that was
 * read before another client's call is therefore stale, and would undo that call. So the consensus
 * client's calls pass through `relayUpdate`, and one lock orders them with this process's own.
 *
 * Invariants:
 * - An own update names the head that the node has, so it moves none.
 * - The lock is held until the node has answered an update, however late, so none overtakes another.
 *   If the answer is lost, none is sent while the node may still apply that update.
 * - `finalized` only rises, and only to a certified ancestor of the head.
 * - A consensus client's head that is known to contradict a certificate does not reach the node.
 */
import pLimit from "p-limit";
import { withTimeout, zeroHash } from "viem";
import type { Header } from "../adapter/chain.ts";
import { createDivergenceProblem } from "../adapter/divergence.ts";
import { Problem } from "../problem.ts";
import { ignoreAbsence, readConfirmed } from "../rpc.ts";
import type { CertifiedBlock, CertifiedBlocks } from "./certified-blocks.ts";
import {
  ENGINE_TIMEOUT_MS,
  type EngineClient,
  type ForkChoice,
  formatHash,
} from "./engine-client.ts";
import type { UpdateReply } from "./update-channel.ts";

export type CertificateSource = Pick<CertifiedBlocks, "findHighest">;

export interface FinalityStatus {
  /** The height of the node's `finalized` tag, or -1. */
  readonly finalizedHeight: number;
  /** Whether the head changed during the step, so that the next one can succeed at once. */
  readonly isInterrupted: boolean;
}

interface ClientUpdate {
  readonly headHash: string;
  isValid: boolean;
  /** Set if this one had no answer. It counts again if this one proves obsolete. */
  predecessor?: ClientUpdate;
}

export class Finalizer {
  readonly #engine: EngineClient;
  readonly #certificates: CertificateSource;
  readonly #hasProxy: boolean;
  readonly #runExclusively = pLimit(1);
  /** The consensus client's last update. A new object stands for each one. */
  #lastUpdate: ClientUpdate | undefined;
  /** The last `finalized` block that was sent, or read twice. */
  #expectedFinal: CertifiedBlock | undefined;

  constructor(engine: EngineClient, certificates: CertificateSource, hasProxy: boolean) {
    this.#engine = engine;
    this.#certificates = certificates;
    this.#hasProxy = hasProxy;
  }

  /** Raises `finalized` to the head's highest certified ancestor. */
  advanceFinality(): Promise<FinalityStatus> {
    return this.#engine.chain.runWithRecheck(() => this.#advanceToCertificate());
  }

  async #advanceToCertificate(): Promise<FinalityStatus> {
    const engine = this.#engine;
    const lastUpdate = await this.#runWithTimeout(async () => {
      // Without the proxy, a copy of an earlier update would undo the consensus client's later ones.
      if (this.#hasProxy) await this.#settleUpdate();
      return this.#lastUpdate;
    });
    const [head, safe, finalized] = await Promise.all([
      engine.chain.getHead(0),
      engine.getTaggedBlock("safe"),
      engine.getTaggedBlock("finalized"),
    ]);
    const final = await this.#certificates.findHighest(head.height);
    const finalizedHeight = finalized?.height ?? -1;
    const unchanged = { finalizedHeight, isInterrupted: false };
    if (final === undefined) return unchanged;
    await this.#checkAncestor(head, final);
    if (finalized?.block_hash === final.block_hash) return unchanged;
    const choice = await this.#createForkChoice(head, safe, final);

    return this.#runWithTimeout(async () => {
      const [latest, present] = await Promise.all([engine.chain.getHead(0), this.#readFinalized()]);
      if (this.#lastUpdate !== lastUpdate || latest.block_hash !== head.block_hash)
        return { finalizedHeight, isInterrupted: true };
      if (this.#hasProxy && lastUpdate?.headHash !== head.block_hash) {
        // The node may still be synchronizing to the consensus client's head.
        if (lastUpdate && !lastUpdate.isValid) return unchanged;
        throw new Problem(
          "engine_bypassed",
          `no consensus client has set the head 0x${head.block_hash} through --engine-listen since ` +
            `this process started, so the finalized tag has height ${finalizedHeight}, and the ` +
            `certificates reach height ${final.height} of that chain`,
        );
      }
      if (present && present.height > final.height) return unchanged;
      this.#expectedFinal = final;
      await engine.updateForkChoice(choice);
      return { finalizedHeight: final.height, isInterrupted: false };
    });
  }

  /** Waits for the update in progress, and blocks all later ones, so that the next process need not wait for any. */
  stopUpdates(): Promise<void> {
    return new Promise((resolve) => {
      setTimeout(resolve, ENGINE_TIMEOUT_MS).unref();
      void this.#runExclusively(() => new Promise(() => resolve()));
    });
  }

  /** Checks the copy of a lost update again, since the certificates and the node can have advanced. */
  #settleUpdate(): Promise<void> {
    const engine = this.#engine;
    return engine.updates.settleUpdate(async (choice) => {
      const [head, latest] = await Promise.all([
        engine.findBlock(choice.headBlockHash),
        engine.chain.getHead(0),
      ]);
      // A node that has lost the block gets it from the consensus client, with a new update.
      if (head === undefined) return undefined;
      if (head.height < latest.height) return this.#forgetUpdate(head);
      try {
        return await engine.chain.runWithRecheck(() => this.#amendForkChoice(choice));
      } catch (error) {
        const { code } = Problem.fromError(error);
        if (code === "chain_diverged") return this.#forgetUpdate(head);
        if (code === "no_certificates") return undefined;
        throw error;
      }
    });
  }

  /** Lets own updates continue, which would wait for the node to synchronize to the obsolete `head`. */
  #forgetUpdate(head: Header): undefined {
    const update = this.#lastUpdate;
    if (update?.headHash === head.block_hash && !update.isValid)
      this.#lastUpdate = update.predecessor;
  }

  /** Runs `step` under the lock. A timeout ends only the caller's wait, and does not release the lock. */
  #runWithTimeout<Result>(step: () => Promise<Result>): Promise<Result> {
    const message = `the node has not answered an update within ${ENGINE_TIMEOUT_MS} ms, and later ones wait for it`;
    const options = {
      timeout: ENGINE_TIMEOUT_MS,
      errorInstance: new Problem("engine_failed", message),
    };
    return withTimeout(() => this.#runExclusively(step), options);
  }

  /**
   * Returns the node's `finalized` block, under the lock. An unexpected one is read again, since it
   * could lower the tag. After a crash it can be above the node's head, and is then void.
   */
  async #readFinalized(): Promise<Header | undefined> {
    const [engine, expected] = [this.#engine, this.#expectedFinal];
    const readValidBlock = async (): Promise<Header | undefined> => {
      const [finalized, latest] = await Promise.all([
        engine.getTaggedBlock("finalized"),
        engine.chain.getHead(0),
      ]);
      return finalized && finalized.height <= latest.height ? finalized : undefined;
    };
    const block = await readValidBlock();
    if (block && block.block_hash === expected?.block_hash && block.height === expected.height)
      return block;
    const confirmed = await readConfirmed("the finalized tag", readValidBlock);
    this.#expectedFinal = confirmed;
    return confirmed;
  }

  /**
   * Sends a consensus client's `requested` fork choice, with the certified block as `finalized`, in the
   * body from `formatBody`. Returns undefined instead if its head is an ancestor of the finalized block,
   * which the Engine API lets a node ignore. Throws `chain_diverged` if the head is on another branch,
   * and `no_certificates` if its height is certified and no relay gives that certificate.
   */
  relayUpdate(
    requested: ForkChoice,
    formatBody: (choice: ForkChoice) => string,
  ): Promise<UpdateReply | undefined> {
    const { updates } = this.#engine;
    return this.#runExclusively(async () => {
      await this.#settleUpdate();
      const choice = await this.#engine.chain.runWithRecheck(() =>
        this.#amendForkChoice(requested),
      );
      if (choice === undefined) return undefined;
      const predecessor = this.#lastUpdate;
      const update: ClientUpdate = {
        headHash: choice.headBlockHash.slice(2).toLowerCase(),
        isValid: false,
      };
      this.#lastUpdate = update;
      const reply = await updates.sendUpdate(choice, formatBody(choice)).catch((error: unknown) => {
        // After a refused connection, the node has not received it.
        if (updates.hasUnansweredUpdate) update.predecessor = predecessor;
        else this.#lastUpdate = predecessor;
        throw error;
      });
      update.isValid = reply.isValid;
      return reply;
    });
  }

  async #amendForkChoice(requested: ForkChoice): Promise<ForkChoice | undefined> {
    const engine = this.#engine;
    const [head, safe, finalized] = await Promise.all([
      engine.findBlock(requested.headBlockHash),
      requested.safeBlockHash === zeroHash ? undefined : engine.findBlock(requested.safeBlockHash),
      this.#readFinalized(),
    ]);
    if (head && finalized && head.height < finalized.height) {
      await this.#checkAncestor(head, await engine.chain.getBlockByHeight(head.height));
      return undefined;
    }
    const certified = head && (await this.#certificates.findHighest(head.height));
    const final =
      certified && certified.height >= (finalized?.height ?? -1) ? certified : finalized;
    this.#expectedFinal = final;
    if (head && final) {
      try {
        await this.#checkAncestor(head, final);
        // The node's own tag may be one that a bypassing client has set.
        if (certified && certified !== final) await this.#checkAncestor(head, certified);
        return await this.#createForkChoice(head, safe, final);
      } catch (error) {
        if (Problem.fromError(error).code !== "headers_loading") ignoreAbsence(error);
      }
    }
    // Without the head's ancestors, only the node can check that `final` is one of them.
    const hash = formatHash(final);
    return {
      ...requested,
      safeBlockHash: final ? hash : requested.safeBlockHash,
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
