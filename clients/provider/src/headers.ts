/**
 * The headers of the final chain.
 *
 * Invariant: the hash of each returned header is certified, or is the parent hash of such a header.
 */
import { type FinalCertificate, type PelagicClient, PelagicError } from "pelagic-client";
import { Cache } from "./cache.ts";
import { type Hex, parseAnswer, toQuantity } from "./codec.ts";
import { hasReason, ProviderError, requireMatch } from "./errors.ts";
import { type Header, parseHeader } from "./header.ts";
import { selectMaximum } from "./integers.ts";
import type { RpcClient } from "./rpc.ts";
import { Backoff } from "./scheduling.ts";

const CACHED_HEADER_COUNT = 4096;
const CACHED_CERTIFICATE_COUNT = 256;
const MAX_HEIGHT = 2n ** 64n - 1n;
const MAX_PREFETCH_COUNT = 16;
/** How far below the anchor's first height parent hashes are followed. `BLOCKHASH` needs 256. */
const MAX_ANCESTOR_DEPTH = 1024n;

export class FinalHeaders {
  readonly #client: PelagicClient;
  readonly #rpc: RpcClient;
  readonly #headers = new Cache<Header>(CACHED_HEADER_COUNT);
  readonly #certificates = new Cache<FinalCertificate>(CACHED_CERTIFICATE_COUNT);
  #latestRequest: Promise<FinalCertificate> | undefined;
  #highestHeight = -1n;

  constructor(client: PelagicClient, rpc: RpcClient) {
    this.#client = client;
    this.#rpc = rpc;
  }

  /** Asks the endpoints each time, but concurrent callers share a request. It never decreases. */
  async fetchLatestHeight(): Promise<bigint> {
    this.#latestRequest ??= this.#recordCertificate(this.#client.getLatest()).finally(() => {
      this.#latestRequest = undefined;
    });
    await this.#latestRequest;
    return this.#highestHeight;
  }

  async fetchLatestHeader(): Promise<Header> {
    return this.getHeader(await this.fetchLatestHeight());
  }

  /**
   * Runs `readState` on the latest final header. A server with a short proof window loses that state
   * when its head moves on, so the read is repeated on a later final block.
   */
  async readLatestState<Result>(readState: (header: Header) => Promise<Result>): Promise<Result> {
    for (const backoff = new Backoff(this.#rpc.retryTimeoutMs); ;) {
      try {
        return await readState(await this.fetchLatestHeader());
      } catch (error) {
        if (!hasReason(error, "state_unavailable") || !(await backoff.waitForRetry())) throw error;
      }
    }
  }

  /** Returns the lowest height whose header can be verified. */
  getLowestHeight(): bigint {
    return selectMaximum(0n, this.#client.anchor.firstHeight - MAX_ANCESTOR_DEPTH);
  }

  async isFinal(height: bigint): Promise<boolean> {
    try {
      if (height > this.#highestHeight && height >= this.#client.anchor.firstHeight)
        await this.getCertificate(height);
      return true;
    } catch (error) {
      if (hasReason(error, "not_final")) return false;
      throw error;
    }
  }

  async getCertificate(height: bigint): Promise<FinalCertificate> {
    const { firstHeight } = this.#client.anchor;
    if (height < firstHeight) {
      const message = `block ${height} has no certificate: the anchor's first_height is ${firstHeight}`;
      throw new ProviderError("unsupported_feature", message);
    }
    if (height > MAX_HEIGHT) throw new ProviderError("not_final", `block ${height} is not final`);
    return this.#certificates.getOrLoad(height, () =>
      this.#recordCertificate(this.#client.getCertificate(height), height),
    );
  }

  getHeader(height: bigint): Promise<Header> {
    return this.#headers.getOrLoad(height, async () => {
      if (height < this.#client.anchor.firstHeight) return this.#fetchAncestor(height);
      const hash: Hex = `0x${(await this.getCertificate(height)).blockHash}`;
      const header = await this.#fetchUnverified("eth_getBlockByHash", hash, `${height} (${hash})`);
      return verifyHeader(header, height, hash);
    });
  }

  async getHeaderByHash(hash: Hex): Promise<Header> {
    const { height, hash: actualHash } = await this.#fetchUnverified(
      "eth_getBlockByHash",
      hash,
      hash,
    );
    requireMatch("the hash of the block", actualHash, hash);
    const header = await this.getHeader(height);
    if (header.hash === hash) return header;
    const message = `block ${hash} is not canonical: the final block ${height} is ${header.hash}`;
    throw new ProviderError("not_canonical", message);
  }

  /**
   * Yields the `count` headers that end with `last`, in descending order. Parent hashes authenticate
   * them, so they need no certificates. The longer the caller continues, the more are prefetched.
   */
  async *iterateHeaders(last: Header, count: bigint): AsyncGenerator<Header> {
    const firstHeight = last.height < count ? 0n : last.height - count + 1n;
    const loads: Promise<Header>[] = [];
    yield last;
    for (let child = last; child.height > firstHeight; yield child) {
      const loadCount = Math.min(Number(last.height - child.height) + 1, MAX_PREFETCH_COUNT);
      while (loads.length < Math.min(loadCount, Number(child.height - firstHeight))) {
        const load = this.#loadUnverified(child.height - 1n - BigInt(loads.length));
        // The caller may stop before it needs this header.
        load.catch(() => {});
        loads.push(load);
      }
      const header = await (loads.shift() as Promise<Header>);
      verifyHeader(header, child.height - 1n, child.fields.parentHash);
      child = this.#headers.setValue(header.height, header);
    }
  }

  async #loadUnverified(height: bigint): Promise<Header> {
    return (
      this.#headers.getValue(height) ??
      this.#fetchUnverified("eth_getBlockByNumber", toQuantity(height), `${height}`)
    );
  }

  async #fetchAncestor(height: bigint): Promise<Header> {
    const { firstHeight } = this.#client.anchor;
    if (firstHeight - height > MAX_ANCESTOR_DEPTH) {
      const message = `block ${height} is more than ${MAX_ANCESTOR_DEPTH} blocks below the anchor's first_height ${firstHeight}`;
      throw new ProviderError("limit_exceeded", message);
    }
    let header = await this.getHeader(firstHeight);
    for await (const ancestor of this.iterateHeaders(header, firstHeight - height + 1n))
      header = ancestor;
    return header;
  }

  async #fetchUnverified(method: string, selector: Hex, description: string): Promise<Header> {
    const nullMessage = `the RPC server lacks block ${description}: it is behind, has pruned it, or follows another chain`;
    const json = await this.#rpc.fetchResult(method, [selector, false], nullMessage);
    return parseAnswer(method, () => parseHeader(json));
  }

  async #recordCertificate(
    request: Promise<FinalCertificate>,
    height?: bigint,
  ): Promise<FinalCertificate> {
    try {
      const certificate = await request;
      if (certificate.height > this.#highestHeight) this.#highestHeight = certificate.height;
      return this.#certificates.setValue(certificate.height, certificate);
    } catch (cause) {
      if (!(cause instanceof PelagicError)) throw cause;
      if (cause.code === "not_final")
        throw new ProviderError("not_final", `block ${height} is not final`, { cause });
      const message = `no acceptable certificate (${cause.code}): ${cause.message}`;
      throw new ProviderError("certificate_unavailable", message, { cause });
    }
  }
}

function verifyHeader(header: Header, height: bigint, hash: Hex): Header {
  requireMatch(`the hash of block ${height}`, header.hash, hash);
  requireMatch(`the number of block ${hash}`, header.fields.number, toQuantity(height));
  return header;
}
