/** The Engine API of a chain node, and the `eth_` methods that its port also serves. */
import { jwtVerify, SignJWT } from "jose";
import {
  BaseError,
  BlockNotFoundError,
  createPublicClient,
  type Hash,
  http,
  RpcRequestError,
  zeroHash,
} from "viem";
import { Chain, type Header } from "../adapter/chain.ts";
import type { Endpoint } from "../endpoint.ts";
import { Problem } from "../problem.ts";
import { type ForkChoice, UpdateChannel } from "./update-channel.ts";

export type { ForkChoice };

/** The Engine API's timeout of `engine_forkchoiceUpdated`. */
export const ENGINE_TIMEOUT_MS = 8000;

/** The specification's error for a tag without a block. Geth uses its default code, with these texts. */
const UNKNOWN_BLOCK_CODE = -39001;
const ABSENCE_PATTERN = /(block|header) not found|unknown block|tag not supported on pre-merge/i;

export class EngineClient {
  /** It repeats no request, since a consensus client may be waiting. */
  readonly chain: Chain;
  readonly updates = new UpdateChannel(this);
  readonly #endpoint: Endpoint;
  readonly #secret: Uint8Array;

  constructor(endpoint: Endpoint, secret: Uint8Array) {
    [this.#endpoint, this.#secret] = [endpoint, secret];
    const transport = http(endpoint.origin, {
      fetchFn: (_url, init) => this.sendRequest(init?.body ?? "", init?.signal),
      retryCount: 0,
      timeout: ENGINE_TIMEOUT_MS,
    });
    this.chain = new Chain(createPublicClient({ transport, cacheTime: 0 }));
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

  async hasForkChoice({ headBlockHash, finalizedBlockHash }: ForkChoice): Promise<boolean> {
    const [head, finalized] = await Promise.all([
      this.chain.getHead(0),
      this.getTaggedBlock("finalized"),
    ]);
    return (
      formatHash(head) === headBlockHash.toLowerCase() &&
      formatHash(finalized) === finalizedBlockHash
    );
  }

  async updateForkChoice(choice: ForkChoice): Promise<void> {
    const { isValid, content } = await this.updates.sendUpdate(choice);
    if (!isValid) throw new Problem("engine_failed", `an update returned ${content}`);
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

/** The zero hash leaves a tag unset. */
export function formatHash(block: Pick<Header, "block_hash"> | undefined): Hash {
  return block ? `0x${block.block_hash}` : zeroHash;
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
