/**
 * Sends fork choice updates, and tells when one without an answer can no longer be applied.
 *
 * Such an update is lost, on its way, or queued in the node. It is no longer on its way once the node
 * shows its effect, refuses connections, or would refuse its token. The node runs updates in their
 * order of arrival, so the answer to a copy then shows that it is no longer queued either. An obsolete
 * update gets no copy. The next update still runs after it.
 *
 * Each update is stored before it is sent, so a restart does not end that wait.
 */
import { isDeepStrictEqual } from "node:util";
import { type Hash, isHash } from "viem";
import { describeError, Problem } from "../problem.ts";

/** A node accepts a token for 60 s, by a clock that can lag by another 60 s. */
export const TOKEN_LIFETIME_MS = 120_000;
/** The initial age of an update's token, so that a lost update expires 15 s later by an equal clock. */
const UPDATE_TOKEN_AGE_MS = 45_000;
/** An HTTP proxy sends these while the node may still get or run the request. */
const GATEWAY_STATUSES = [502, 503, 504];
/** Geth and Nethermind send these while they may still run the request. */
const TIMEOUT_CODES = [-32002, -32016];

export interface ForkChoice {
  readonly headBlockHash: Hash;
  readonly safeBlockHash: Hash;
  readonly finalizedBlockHash: Hash;
}

export interface UpdateReply {
  readonly httpStatus: number;
  readonly content: string;
  readonly isValid: boolean;
}

interface UpdateTarget {
  sendRequest(body: string, signal: null, issueTimeMs: number): Promise<Response>;
  /** Returns whether the node has the head and the `finalized` block of `choice`. */
  hasForkChoice(choice: ForkChoice): Promise<boolean>;
  refusesToken(issueTimeMs: number): Promise<boolean>;
}

export interface UpdateRecord {
  readonly choice: ForkChoice;
  /** Whether the node had another head or `finalized` block before. */
  readonly hasVisibleEffect: boolean;
  /** The Unix time in the `iat` of its token. */
  readonly issueTimeMs: number;
}

interface UnansweredUpdate extends UpdateRecord {
  /** Whether an earlier process has sent it. */
  readonly isInherited?: boolean;
  /** Until this time, the update can still reach the node. */
  arrivalDeadlineMs: number;
}

export interface UpdateStore {
  readUpdate(): UpdateRecord | undefined;
  writeUpdate(update: UpdateRecord | undefined): Promise<void>;
}

/** Calls must not overlap. */
export class UpdateChannel {
  readonly #node: UpdateTarget;
  readonly #store: UpdateStore | undefined;
  /** The last update, if the node has applied it. */
  #appliedChoice: ForkChoice | undefined;
  #unanswered: UnansweredUpdate | undefined;
  #tokenAgeMs = UPDATE_TOKEN_AGE_MS;
  /** The store's content at the last read. */
  #inheritedRecord: UpdateRecord | undefined;
  #hasSentUpdate = false;

  constructor(node: UpdateTarget, store?: UpdateStore) {
    this.#node = node;
    this.#store = store;
    this.#inheritUpdate();
  }

  /** Until this process sends an update, its predecessor can still run and change the store. */
  #inheritUpdate(): void {
    if (this.#hasSentUpdate) return;
    const record = this.#store?.readUpdate();
    if (isDeepStrictEqual(record, this.#inheritedRecord)) return;
    this.#inheritedRecord = record;
    this.#unanswered = record && {
      ...record,
      isInherited: true,
      arrivalDeadlineMs: computeDeadline(record.issueTimeMs),
    };
  }

  get hasUnansweredUpdate(): boolean {
    return this.#unanswered !== undefined;
  }

  /** Posts `body`, which names `choice`. It has no timeout, and throws unless the node has ended the call. */
  async sendUpdate(choice: ForkChoice, body = formatUpdate(choice)): Promise<UpdateReply> {
    this.#hasSentUpdate = true;
    const previous = this.#appliedChoice;
    this.#appliedChoice = undefined;
    const hasVisibleEffect = previous !== undefined && !isSameEffect(previous, choice);
    const reply = await this.#postUpdate({ choice, hasVisibleEffect }, body);
    if (this.#tokenAgeMs === 0 || !isClientError(reply.httpStatus)) return reply;
    // The node's clock is ahead, its tolerance is lower, or the request has waited.
    this.#tokenAgeMs = 0;
    return this.#postUpdate({ choice, hasVisibleEffect }, body);
  }

  async #postUpdate(
    effect: Pick<UnansweredUpdate, "choice" | "hasVisibleEffect">,
    body: string,
  ): Promise<UpdateReply> {
    const issueTimeMs = Date.now() - this.#tokenAgeMs;
    const update = { ...effect, issueTimeMs, arrivalDeadlineMs: computeDeadline(issueTimeMs) };
    await this.#store?.writeUpdate(update);
    try {
      const reply = await parseReply(await this.#node.sendRequest(body, null, issueTimeMs));
      this.#unanswered = undefined;
      if (reply.isValid) this.#appliedChoice = update.choice;
      return reply;
    } catch (error) {
      if (!isConnectionRefusal(error)) this.#unanswered = update;
      throw new Problem("engine_failed", `an update has no answer: ${describeError(error)}`);
    } finally {
      if (this.#unanswered !== update) await this.#store?.writeUpdate(this.#unanswered);
    }
  }

  /** Takes the `error` of any request to the node. It may overlap other calls. */
  recordFailure(error: unknown): void {
    if (this.#unanswered && isConnectionRefusal(error)) this.#unanswered.arrivalDeadlineMs = 0;
  }

  /**
   * Throws `engine_failed` while the node may still apply an earlier update. `reviseChoice` returns
   * the fork choice of its copy, or undefined if it is obsolete.
   */
  async settleUpdate(
    reviseChoice: (choice: ForkChoice) => Promise<ForkChoice | undefined>,
  ): Promise<void> {
    this.#inheritUpdate();
    const update = this.#unanswered;
    if (update === undefined) return;
    const hasChoice = await this.#node.hasForkChoice(update.choice).catch((error: unknown) => {
      this.recordFailure(error);
      throw error;
    });
    const remainingMs = Math.ceil(update.arrivalDeadlineMs - performance.now());
    const hasArrived = hasChoice && update.hasVisibleEffect;
    if (remainingMs > 0 && !hasArrived && !(await this.#node.refusesToken(update.issueTimeMs))) {
      throw new Problem(
        "engine_failed",
        `the update to head ${update.choice.headBlockHash} had no answer, and the node may still ` +
          `apply it; later ones are refused for up to ${remainingMs} ms`,
      );
    }
    // A new process may have no certificate yet, with which to check a copy.
    const choice = update.isInherited ? undefined : await reviseChoice(update.choice);
    if (choice) await this.sendUpdate(choice);
    else {
      this.#unanswered = undefined;
      // A predecessor that still runs may have stored a later update.
      if (!update.isInherited) await this.#store?.writeUpdate(undefined);
    }
  }
}

export function isForkChoice(value: unknown): value is ForkChoice {
  const { headBlockHash, safeBlockHash, finalizedBlockHash } = Object(value);
  return [headBlockHash, safeBlockHash, finalizedBlockHash].every(
    (hash) => typeof hash === "string" && isHash(hash),
  );
}

/** Returns the `performance.now()` after which no node accepts the token. The clock may have been set back. */
function computeDeadline(issueTimeMs: number): number {
  return performance.now() + TOKEN_LIFETIME_MS - Math.max(Date.now() - issueTimeMs, 0);
}

function isClientError(httpStatus: number): boolean {
  return httpStatus >= 400 && httpStatus < 500;
}

/** Without payload attributes, version 3 of the method applies to every fork. */
function formatUpdate(choice: ForkChoice): string {
  const method = "engine_forkchoiceUpdatedV3";
  return JSON.stringify({ jsonrpc: "2.0", id: 1, method, params: [choice, null] });
}

/** Throws if `response` does not show that the node has ended the call. */
async function parseReply(response: Response): Promise<UpdateReply> {
  const [httpStatus, content] = [response.status, await response.text()];
  if (GATEWAY_STATUSES.includes(httpStatus)) throw new Error(`the HTTP status is ${httpStatus}`);
  if (!response.ok) return { httpStatus, content, isValid: false };
  const { result, error } = Object(JSON.parse(content));
  if (TIMEOUT_CODES.includes(error?.code)) throw new Error(`the error code is ${error.code}`);
  return { httpStatus, content, isValid: result?.payloadStatus?.status === "VALID" };
}

function isSameEffect(left: ForkChoice, right: ForkChoice): boolean {
  return (["headBlockHash", "finalizedBlockHash"] as const).every(
    (field) => BigInt(left[field]) === BigInt(right[field]),
  );
}

function isConnectionRefusal(error: unknown): boolean {
  const { code, cause } = Object(error);
  return code === "ECONNREFUSED" || (cause !== undefined && isConnectionRefusal(cause));
}
