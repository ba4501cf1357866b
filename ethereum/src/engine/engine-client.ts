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
  readonly #rpc: PublicClient;

  constructor(endpoint: Endpoint, secret: Uint8Array) {
    [this.#endpoint, this.#secret] = [endpoint, secret];
    const transport = http(endpoint.origin, {
      fetchFn: (_url, init) => this.sendRequest(init?.body ?? "", init?.signal),
      retryCount: 0,
      timeout: ENGINE_TIMEOUT_MS,
    });
    this.#rpc = createPublicClient({ transport, cacheTime: 0 });
    this.chain = new Chain(this.#rpc);
  }

  /** Returns undefined if the node answers that it has no block with `tag`. */
  getTaggedBlock(tag: "safe" | "finalized"): Promise<Header | undefined> {
    return this.chain.getHead(tag).catch(ignoreAbsence);
  }

  /** Returns undefined if the node answers that it lacks that block. */
  findBlock(hash: Hash): Promise<Header | undefined> {
    return this.chain.getBlockByHash(hash.slice(2).toLowerCase()).catch(ignoreAbsence);
  }

  /** Without payload attributes, version 3 of the method applies to every fork. */
  async updateForkChoice(choice: ForkChoice): Promise<void> {
    const request = { method: "engine_forkchoiceUpdatedV3", params: [choice, null] };
    const result: ForkChoiceResult | null = await this.#rpc.request(request as never);
    if (result?.payloadStatus?.status === "VALID") return;
    throw new Problem("engine_failed", `${request.method} returned ${JSON.stringify(result)}`);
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

/** Nodes agree on no error code for a missing block, so every JSON-RPC error counts as one. */
function ignoreAbsence(error: unknown): undefined {
  const isAbsence = (cause: unknown): boolean =>
    cause instanceof BlockNotFoundError || cause instanceof RpcRequestError;
  if (error instanceof BaseError && error.walk(isAbsence)) return undefined;
  throw error;
}
