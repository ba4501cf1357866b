/** The calls that a chain node makes to its own validator. */
import { setTimeout } from "node:timers/promises";

/** The request timed out, the backlog is full, or the validator is catching up or stopping. */
const RETRYABLE_STATUSES = [408, 429, 503];
const REQUEST_TIMEOUT_MS = 5000;
const MIN_RETRY_DELAY_MS = 50;
const MAX_RETRY_DELAY_MS = 1000;

export interface Block {
  readonly height: number;
  readonly round: number;
  readonly block_hash: string;
  readonly parent_hash: string;
}

export class CertifierLink {
  readonly #chainUrl: string;
  readonly #token: string;

  constructor(chainUrl: string, token: string) {
    this.#chainUrl = chainUrl;
    this.#token = token;
  }

  /** Submits a block that this chain node has validated. */
  submitBlock(block: Block, signal: AbortSignal): Promise<void> {
    return this.#sendUntilAccepted("POST", "/v1/blocks", block, signal);
  }

  /** Submits the public identities of the committee of `epoch`, in index order. */
  submitRoster(epoch: bigint, members: readonly unknown[], signal: AbortSignal): Promise<void> {
    return this.#sendUntilAccepted("PUT", `/v1/rosters/${epoch}`, { members }, signal);
  }

  /** Both calls are idempotent, so a request with an unknown outcome is simply repeated. */
  async #sendUntilAccepted(
    method: string,
    path: string,
    body: unknown,
    signal: AbortSignal,
  ): Promise<void> {
    for (let delayMs = MIN_RETRY_DELAY_MS; ; delayMs = Math.min(2 * delayMs, MAX_RETRY_DELAY_MS)) {
      const reply = await fetch(this.#chainUrl + path, {
        method,
        headers: { authorization: `Bearer ${this.#token}`, "content-type": "application/json" },
        body: JSON.stringify(body),
        signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
      })
        .then(async (response) => ({ response, text: await response.text() }))
        .catch(() => undefined);
      if (reply?.response.ok) return;
      if (reply && !RETRYABLE_STATUSES.includes(reply.response.status)) {
        throw new Error(`${method} ${path} returned ${reply.response.status}: ${reply.text}`);
      }
      await setTimeout(delayMs, undefined, { signal });
    }
  }
}
