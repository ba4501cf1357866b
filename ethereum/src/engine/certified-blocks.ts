/** The certified blocks, from certificates that this process has verified. */
import type { FinalCertificate, PelagicClient } from "pelagic-client";
import { describeError, Problem } from "../problem.ts";
import { CertificateFollower } from "../relayer/certificate-follower.ts";

export interface CertifiedBlock {
  readonly height: number;
  readonly block_hash: string;
}

export class CertifiedBlocks {
  readonly #createClient: () => Promise<PelagicClient>;
  readonly #follower = new CertificateFollower();
  #client: PelagicClient | undefined;
  #failure: Problem | undefined;

  constructor(createClient: () => Promise<PelagicClient>) {
    this.#createClient = createClient;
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
    if (client === undefined || maxHeight < client.anchor.firstHeight) return undefined;
    return client.getCertificate(maxHeight).then(convertCertificate, (error: unknown) => {
      throw new Problem("no_certificates", describeError(error));
    });
  }

  /** Returns once a height above `height` is certified, or after `timeoutMs`. */
  async waitForSuccessor(height: number, timeoutMs: number): Promise<void> {
    await this.#follower.waitForSuccessor(BigInt(height), timeoutMs);
  }
}

function convertCertificate({ height, blockHash }: FinalCertificate): CertifiedBlock {
  return { height: Number(height), block_hash: blockHash };
}
