/** The Engine API for the consensus client. Only `engine_forkchoiceUpdated` is changed on its way. */
import { once } from "node:events";
import type { Server } from "node:http";
import type { AddressInfo } from "node:net";
import express, { type Response as Reply, type Request } from "express";
import type { Hash } from "viem";
import { convertHeader } from "../adapter/chain.ts";
import type { ListenAddress } from "../options.ts";
import { describeError, Problem } from "../problem.ts";
import { isHeader } from "../rpc-results.ts";
import type { Service } from "../service.ts";
import type { EngineClient } from "./engine-client.ts";
import type { Finalizer } from "./finalizer.ts";
import { isForkChoice } from "./update-channel.ts";

/** Geth's limit on the Engine API. */
const MAX_BODY_SIZE = 128 << 20;
/** Longer than the idle timeout of any client, so that no request meets a closing connection. */
const KEEP_ALIVE_TIMEOUT_MS = 600_000;
const UPDATE_METHOD = "engine_forkchoiceUpdated";
const PAYLOAD_METHOD = "engine_newPayload";
const ERROR_CODES = { invalidRequest: -32600, internalError: -32603, invalidForkChoice: -38002 };

interface RpcCall {
  readonly id?: unknown;
  readonly method?: unknown;
  readonly params?: unknown;
}

export class EngineProxy {
  readonly #engine: EngineClient;
  readonly #finalizer: Finalizer;
  readonly #service: Service;

  constructor(engine: EngineClient, finalizer: Finalizer, service: Service) {
    this.#engine = engine;
    this.#finalizer = finalizer;
    this.#service = service;
  }

  async startListening({ host, port }: ListenAddress): Promise<Server> {
    const app = express().set("env", "production").set("etag", false);
    app.use((request, reply, next) =>
      this.#engine.verifyAuthorization(request.headers.authorization).then(
        () => next(),
        (error: unknown) =>
          reply
            .status(401)
            .type("text")
            .send(`invalid token: ${describeError(error)}`),
      ),
    );
    app.post("/", express.raw({ type: () => true, limit: MAX_BODY_SIZE }), (request, reply) =>
      this.#handleRequest(request, reply),
    );
    const server = app.listen(port, host);
    server.keepAliveTimeout = KEEP_ALIVE_TIMEOUT_MS;
    await once(server, "listening");
    const address = { engine_host: host, engine_port: (server.address() as AddressInfo).port };
    this.#service.logger.info(address, "serving the Engine API");
    return server;
  }

  async #handleRequest(request: Request, reply: Reply): Promise<void> {
    const body: Buffer<ArrayBuffer> = request.body ?? Buffer.alloc(0);
    const message = parseJson(body);
    const update = [message].flat().find((call) => String(call?.method).startsWith(UPDATE_METHOD));
    try {
      if (update === undefined) {
        const abort = new AbortController();
        reply.on("close", () => abort.abort());
        const result = await this.#forwardRequest(body, reply, abort.signal);
        this.#recordPayload(Object(message), result);
      } else if (update === message) await this.#relayUpdate(update, reply);
      else
        sendError(reply, null, ERROR_CODES.invalidRequest, `${UPDATE_METHOD} cannot be in a batch`);
    } catch (error) {
      const { code, message: text } = Problem.fromError(error);
      if (code === "no_certificates") {
        this.#service.logWarning({ code }, text);
        // The Engine API's status for a head that cannot be validated yet.
        return sendStatus(reply, update?.id, "SYNCING", null);
      }
      const isRefusal = code === "chain_diverged";
      this.#service.logWarning({ code: isRefusal ? "fork_choice_refused" : "engine_failed" }, text);
      if (isRefusal) sendError(reply, update?.id, ERROR_CODES.invalidForkChoice, text);
      else sendError(reply.status(502), update?.id, ERROR_CODES.internalError, text);
    }
  }

  async #relayUpdate(call: RpcCall, reply: Reply): Promise<void> {
    const [requested, ...otherParameters] = Array.isArray(call.params) ? call.params : [];
    if (!isForkChoice(requested)) {
      return sendError(
        reply,
        call.id,
        ERROR_CODES.invalidRequest,
        "params[0] is not a ForkchoiceStateV1",
      );
    }
    const answer = await this.#finalizer.relayUpdate(requested, (choice) =>
      JSON.stringify({ ...call, params: [choice, ...otherParameters] }),
    );
    if (answer) reply.status(answer.httpStatus).type("json").send(answer.content);
    else sendStatus(reply, call.id, "VALID", requested.headBlockHash);
  }

  /** Some nodes serve a block by hash only once it is canonical, which is too late to check its ancestors. */
  #recordPayload({ method, params }: RpcCall, result: unknown): void {
    if (!String(method).startsWith(PAYLOAD_METHOD)) return;
    // The node has verified the block's hash before each of these.
    if (!["VALID", "ACCEPTED", "SYNCING"].includes(Object(result).status)) return;
    const { blockNumber, timestamp, blockHash, parentHash } = Object(Object(params)[0]);
    const fields = { number: blockNumber, timestamp, hash: blockHash, parentHash };
    if (isHeader(fields)) this.#engine.chain.recordVerifiedHeader(convertHeader(fields));
  }

  /** Sends the node's response as `reply`, and returns its `result`. */
  async #forwardRequest(body: BodyInit, reply: Reply, signal: AbortSignal): Promise<unknown> {
    const response = await this.#engine.sendRequest(body, signal).catch((error: unknown) => {
      this.#engine.updates.recordFailure(error);
      throw error;
    });
    const content = Buffer.from(await response.arrayBuffer());
    reply.status(response.status).type("json").send(content);
    return Object(parseJson(content)).result;
  }
}

/** Answers an update that has not reached the node. */
function sendStatus(reply: Reply, id: unknown, status: string, latestValidHash: Hash | null): void {
  const payloadStatus = { status, latestValidHash, validationError: null };
  reply.json({ jsonrpc: "2.0", id, result: { payloadStatus, payloadId: null } });
}

function sendError(reply: Reply, id: unknown, code: number, message: string): void {
  reply.json({ jsonrpc: "2.0", id: id ?? null, error: { code, message } });
}

function parseJson(body: Buffer): RpcCall | RpcCall[] | undefined {
  try {
    return JSON.parse(body.toString());
  } catch {
    return undefined;
  }
}
