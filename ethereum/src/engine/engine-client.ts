/** The Engine API of a chain node, and the `eth_` methods that its port also serves. */
import { jwtVerify, SignJWT } from "jose";
import {
  BaseError,
  BlockNotFoundError,
  createPublicClient,
  type Hash,
  http,
  type PublicClient,
  RpcRequestError,
} from "viem";
import { Chain, type Header } from "../adapter/chain.ts";
import type { Endpoint } from "../endpoint.ts";
import { Problem } from "../problem.ts";

/** The Engine API's timeout of `engine_forkchoiceUpdated`. */
export const ENGINE_TIMEOUT_MS = 8000;

/** The specification's error for a tag without a block. Geth uses its default code, with these texts. */
const UNKNOWN_BLOCK_CODE = -39001;
const ABSENCE_PATTERN = /(block|header) not found|unknown block|tag not supported on pre-merge/i;

export interface ForkChoice {
  readonly headBlockHash: Hash;
  readonly safeBlockHash: Hash;
  readonly finalizedBlockHash: Hash;
}

export interface ForkChoiceResult {
  readonly payloadStatus?: { readonly status?: string };
}

export class EngineClient {
  /** It repeats no request, since a consensus client may be waiting. */
  readonly chain: Chain;
  readonly #endpoint: Endpoint;
  readonly #secret: Uint8Array;
  readonly #updateClient: PublicClient;

  constructor(endpoint: Endpoint, secret: Uint8Array) {
    [this.#endpoint, this.#secret] = [endpoint, secret];
    this.#updateClient = this.#createClient(0);
    this.chain = new Chain(this.#createClient(ENGINE_TIMEOUT_MS));
  }

  /** Returns undefined if the node answers that it has no block with `tag`. */
  getTaggedBlock(tag: "safe" | "finalized"): Promise<Header | undefined> {
    return this.chain.getHead(tag).catch(ignoreAbsence);
  }

  /** Returns undefined if the node answers twice that it lacks that block, which then passes unchecked. */
  async findBlock(hash: Hash): Promise<Header | undefined> {
    const readBlock = () =>
      this.chain.getBlockByHash(hash.slice(2).toLowerCase()).catch(ignoreAbsence);
    return (await readBlock()) ?? readBlock();
  }

  /**
   * Without payload attributes, version 3 of the method applies to every fork. It has no timeout,
   * since the node could still apply the update after one.
   */
  async updateForkChoice(choice: ForkChoice): Promise<void> {
    const request = { method: "engine_forkchoiceUpdatedV3", params: [choice, null] };
    const result: ForkChoiceResult | null = await this.#updateClient.request(request as never);
    if (result?.payloadStatus?.status === "VALID") return;
    throw new Problem("engine_failed", `${request.method} returned ${JSON.stringify(result)}`);
  }

  /** A `timeoutMs` of 0 sets none. */
  #createClient(timeoutMs: number): PublicClient {
    const transport = http(this.#endpoint.origin, {
      fetchFn: (_url, init) => this.sendRequest(init?.body ?? "", init?.signal),
      retryCount: 0,
      timeout: timeoutMs,
    });
    return createPublicClient({ transport, cacheTime: 0 });
  }

  /** Posts the JSON-RPC request `body` with a new token. */
  async sendRequest(body: BodyInit, signal?: AbortSignal | null): Promise<Response> {
    const token = await new SignJWT()
      .setProtectedHeader({ alg: "HS256", typ: "JWT" })
      .setIssuedAt()
      .sign(this.#secret);
    const headers = { authorization: `Bearer ${token}`, "content-type": "application/json" };
    return this.#endpoint.sendRequest("", { method: "POST", headers, body, signal });
  }

  /** Applies the Engine API's check to the `Authorization` header of a consensus client. */
  async verifyAuthorization(header = ""): Promise<void> {
    const options = { algorithms: ["HS256"], maxTokenAge: 0.001, clockTolerance: 60 };
    await jwtVerify(header.replace(/^bearer /i, ""), this.#secret, options);
  }
}

/** Returns undefined if `error` says that the node lacks a block, and else throws it. */
export function ignoreAbsence(error: unknown): undefined {
  const isAbsence = (cause: unknown): boolean =>
    cause instanceof BlockNotFoundError ||
    (cause instanceof RpcRequestError &&
      (cause.code === UNKNOWN_BLOCK_CODE || ABSENCE_PATTERN.test(cause.details)));
  if (error instanceof BaseError && error.walk(isAbsence)) return undefined;
  throw error;
}
