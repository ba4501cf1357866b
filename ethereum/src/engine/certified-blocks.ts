/** The certified blocks, from certificates that this process has verified. */
import { LRUCache } from "lru-cache";
import type { FinalCertificate, PelagicClient } from "pelagic-client";
import { withTimeout } from "viem";
import { describeError, Problem } from "../problem.ts";
import { CertificateFollower } from "../relayer/certificate-follower.ts";

const CACHED_BLOCK_COUNT = 4096;
/** A node that imports consecutive blocks waits for one round trip to a relay per this many. */
const PREFETCH_COUNT = 16;
/** A consensus client may be waiting for the result. */
const REQUEST_TIMEOUT_MS = 2000;
const RETRY_DELAY_MS = 1000;

export interface CertifiedBlock {
  readonly height: number;
  readonly block_hash: string;
}

export class CertifiedBlocks {
  readonly #createClient: () => Promise<PelagicClient>;
  readonly #follower = new CertificateFollower();
  /** By height. A failure stays for `RETRY_DELAY_MS`. */
  readonly #blocks = new LRUCache<number, Promise<CertifiedBlock>>({ max: CACHED_BLOCK_COUNT });
  #lastRequestedHeight: number | undefined;
  #client: PelagicClient | undefined;
  #failure: Problem | undefined;

  constructor(createClient: () => Promise<PelagicClient>) {
    this.#createClient = createClient;
    this.#follower.addListener((certificate) =>
      this.#blocks.set(
        Number(certificate.height),
        Promise.resolve(convertCertificate(certificate)),
      ),
    );
  }

  /** Starts following the certificates, unless that runs. Throws why it last ended, until it has one. */
  async ensureFollowing(): Promise<void> {
    if (this.#client === undefined) {
      this.#client = await this.#createClient();
      this.#follower.followChain(this.#client).catch((error: unknown) => {
        this.#client = undefined;
        this.#failure = new Problem("no_certificates", describeError(error));
      });
    }
    if (this.#failure && this.getNewest() === undefined) throw this.#failure;
  }

  getNewest(): CertifiedBlock | undefined {
    const newest = this.#follower.getNewest();
    return newest && convertCertificate(newest);
  }

  checkProgress(timeoutMs: number): void {
    this.#follower.checkProgress(timeoutMs);
  }

  /** Returns the highest certified block up to `maxHeight`, if there is one. */
  async findHighest(maxHeight: number): Promise<CertifiedBlock | undefined> {
    const [newest, client] = [this.getNewest(), this.#client];
    if (newest === undefined || newest.height <= maxHeight) return newest;
    if (client === undefined) throw this.#failure;
    if (maxHeight < client.anchor.firstHeight) return undefined;
    const block = this.#loadBlock(client, maxHeight);
    if (this.#lastRequestedHeight === maxHeight - 1) {
      const endHeight = Math.min(maxHeight + PREFETCH_COUNT, newest.height);
      for (let height = maxHeight + 1; height < endHeight; height++)
        this.#loadBlock(client, height);
    }
    this.#lastRequestedHeight = maxHeight;
    return block;
  }

  #loadBlock(client: PelagicClient, height: number): Promise<CertifiedBlock> {
    const cached = this.#blocks.get(height);
    if (cached) return cached;
    const request = client.getCertificate(height).then(convertCertificate);
    const errorInstance = new Error(
      `no certificate of height ${height} within ${REQUEST_TIMEOUT_MS} ms`,
    );
    const block = withTimeout(() => request, { timeout: REQUEST_TIMEOUT_MS, errorInstance }).catch(
      (error: unknown) => Promise.reject(new Problem("no_certificates", describeError(error))),
    );
    this.#blocks.set(height, block);
    block.catch(() => undefined);
    // A late certificate replaces the timeout, so that a slow relay still lets the tag rise.
    request.then(
      () => this.#blocks.set(height, request),
      () => setTimeout(() => this.#blocks.delete(height), RETRY_DELAY_MS).unref(),
    );
    return block;
  }

  /** Returns once a height above `height` is certified, or after `timeoutMs`. */
  async waitForSuccessor(height: number, timeoutMs: number): Promise<void> {
    await this.#follower.waitForSuccessor(BigInt(height), timeoutMs);
  }
}

function convertCertificate({ height, blockHash }: FinalCertificate): CertifiedBlock {
  return { height: Number(height), block_hash: blockHash };
}
