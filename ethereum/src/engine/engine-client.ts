/** The Engine API of a chain node, and the `eth_` methods that its port also serves. */
import { jwtVerify, SignJWT } from "jose";
import { createPublicClient, type Hash, http, zeroHash } from "viem";
import { Chain, type Header } from "../adapter/chain.ts";
import type { Endpoint } from "../endpoint.ts";
import { Problem } from "../problem.ts";
import { ignoreAbsence } from "../rpc.ts";
import { type ForkChoice, UpdateChannel, type UpdateStore } from "./update-channel.ts";

export type { ForkChoice };

/** The Engine API's timeout of `engine_forkchoiceUpdated`. */
export const ENGINE_TIMEOUT_MS = 8000;
const TOKEN_REFUSAL_STATUSES = [401, 403];

export class EngineClient {
  /** It repeats no request, since a consensus client may be waiting. */
  readonly chain: Chain;
  readonly updates: UpdateChannel;
  readonly #endpoint: Endpoint;
  readonly #secret: Uint8Array;

  constructor(endpoint: Endpoint, secret: Uint8Array, updateStore?: UpdateStore) {
    this.updates = new UpdateChannel(this, updateStore);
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

  /** Returns whether the node refuses a token of `issueTimeMs` twice, and accepts a new one in between. */
  async refusesToken(issueTimeMs: number): Promise<boolean> {
    const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method: "eth_chainId", params: [] });
    const isRefused = async (): Promise<boolean> => {
      const response = await this.sendRequest(
        body,
        AbortSignal.timeout(ENGINE_TIMEOUT_MS),
        issueTimeMs,
      );
      await response.arrayBuffer();
      return TOKEN_REFUSAL_STATUSES.includes(response.status);
    };
    // After the clock was set back, the node refuses a token that it will accept later.
    if (issueTimeMs > Date.now() || !(await isRefused().catch(() => false))) return false;
    await this.chain.getHead(0);
    return isRefused().catch(() => false);
  }

  async updateForkChoice(choice: ForkChoice): Promise<void> {
    const { isValid, content } = await this.updates.sendUpdate(choice);
    if (!isValid) throw new Problem("engine_failed", `an update returned ${content}`);
  }

  /** Posts the JSON-RPC request `body` with a new token. */
  async sendRequest(
    body: BodyInit,
    signal?: AbortSignal | null,
    issueTimeMs = Date.now(),
  ): Promise<Response> {
    const token = await new SignJWT()
      .setProtectedHeader({ alg: "HS256", typ: "JWT" })
      .setIssuedAt(new Date(issueTimeMs))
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
