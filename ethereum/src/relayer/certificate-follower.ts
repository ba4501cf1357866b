import { EventEmitter, once } from "node:events";
import type { FinalCertificate, PelagicClient } from "pelagic-client";
import { Problem } from "../problem.ts";

/** A certificate that arrives after a longer pause may be the first of a backlog. */
const MAX_CONTINUOUS_GAP_MS = 5000;
/** A certificate is part of a backlog if the client is further ahead than the heights that arrive in this time. */
const MAX_LAG_MS = 4000;
/** A chain with long rounds can still finalize a batch of heights. */
const MIN_LAG_HEIGHT_COUNT = 8;

/** Keeps only the newest certificate, so that a slow destination chain skips heights. */
export class CertificateFollower {
  readonly #events = new EventEmitter();
  #newest: FinalCertificate | undefined;
  #arrivalTimeMs = performance.now();
  /** When each certificate of the last `MAX_LAG_MS` arrived, oldest first. */
  readonly #recentArrivalsMs: number[] = [];

  /** Calls `listener` with each certificate that becomes the newest. */
  addListener(listener: (certificate: FinalCertificate) => void): void {
    this.#events.on("certificate", listener);
  }

  async followChain(client: PelagicClient): Promise<void> {
    for (;;) await this.#followUntilBehind(client);
  }

  /** `watch` starts at the latest height and then omits none, so at a backlog it starts again. */
  async #followUntilBehind(client: PelagicClient): Promise<void> {
    let isFirst = true;
    for await (const certificate of client.watch()) {
      const maxLag = BigInt(Math.max(this.#countRecentArrivals(), MIN_LAG_HEIGHT_COUNT));
      if ((client.getHighWaterMark() ?? 0n) > certificate.height + maxLag) return;
      if (!isFirst && this.getIdleTimeMs() > MAX_CONTINUOUS_GAP_MS) {
        // A relay that is catching up streams its backlog, and has no latest certificate.
        const latest = await client.getLatest().catch(() => undefined);
        if (latest?.height !== certificate.height) return;
      }
      isFirst = false;
      this.#newest = certificate;
      this.#arrivalTimeMs = performance.now();
      this.#events.emit("certificate", certificate);
    }
  }

  /** Records an arrival, and returns how many the last `MAX_LAG_MS` had. */
  #countRecentArrivals(): number {
    const [arrivalsMs, nowMs] = [this.#recentArrivalsMs, performance.now()];
    while ((arrivalsMs[0] ?? nowMs) < nowMs - MAX_LAG_MS) arrivalsMs.shift();
    return arrivalsMs.push(nowMs);
  }

  getNewest(): FinalCertificate | undefined {
    return this.#newest;
  }

  /** Returns the time since the last certificate arrived, or else since the start. */
  getIdleTimeMs(): number {
    return Math.round(performance.now() - this.#arrivalTimeMs);
  }

  /** Throws `no_certificates` if none has arrived for `timeoutMs`. */
  checkProgress(timeoutMs: number): void {
    const idleTimeMs = this.getIdleTimeMs();
    if (idleTimeMs <= timeoutMs) return;
    throw new Problem("no_certificates", `no relay has sent a new height for ${idleTimeMs} ms`);
  }

  /** Returns the newest certificate once it is above `height`, or undefined after `timeoutMs`. */
  async waitForSuccessor(height: bigint, timeoutMs: number): Promise<FinalCertificate | undefined> {
    const signal = AbortSignal.timeout(timeoutMs);
    while (!signal.aborted) {
      if (this.#newest && this.#newest.height > height) return this.#newest;
      await once(this.#events, "certificate", { signal }).catch(() => undefined);
    }
    return undefined;
  }
}
