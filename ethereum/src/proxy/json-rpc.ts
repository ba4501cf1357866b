/** Serves a provider as JSON-RPC 2.0 over HTTP. */
import express, { type ErrorRequestHandler, type Response, Router } from "express";
import pLimit from "p-limit";
import { ProviderError, type RequestOptions, type VerifiedProvider } from "pelagic-provider";
import { describeError } from "../problem.ts";

export const INVALID_REQUEST = -32600;
const PARSE_ERROR = -32700;
const INTERNAL_ERROR = -32603;
const LIMIT_EXCEEDED = -32005;
/** Fits a transaction with six blobs. */
const MAX_BODY_SIZE = 4 << 20;
/** ethers sends batches of up to this size. */
const MAX_BATCH_SIZE = 100;
const MAX_BATCH_RESPONSE_SIZE = 128 << 20;
const CONCURRENT_BATCH_CALL_COUNT = 16;
const MAX_CONCURRENT_REQUEST_COUNT = 256;

type Id = string | number | null;

export function createJsonRpcRouter(provider: VerifiedProvider): Router {
  let requestCount = 0;
  const router = Router();
  router.post(
    "/",
    (request, response, next) => {
      // A page can send any other type without a preflight request.
      if (request.is("application/json") === false)
        return sendFailure(
          response,
          415,
          INVALID_REQUEST,
          "expected Content-Type application/json",
        );
      next();
    },
    express.json({ limit: MAX_BODY_SIZE, strict: false, inflate: false }),
    async (request, response) => {
      const { body } = request;
      if (Array.isArray(body) && (body.length === 0 || body.length > MAX_BATCH_SIZE)) {
        const message = `the batch has ${body.length} calls, expected 1 to ${MAX_BATCH_SIZE}`;
        return sendFailure(response, 400, INVALID_REQUEST, message);
      }
      if (requestCount >= MAX_CONCURRENT_REQUEST_COUNT) {
        const message = `${MAX_CONCURRENT_REQUEST_COUNT} requests are in progress`;
        return sendFailure(response.set("retry-after", "1"), 429, LIMIT_EXCEEDED, message);
      }
      const controller = new AbortController();
      response.on("close", () => controller.abort());
      const isDelivered = new Promise<boolean>((resolve) =>
        response
          .on("finish", () => resolve(!request.socket.errored))
          .on("close", () => resolve(false)),
      );
      const deferredSteps: (() => Promise<void>)[] = [];
      const deferStep = (runStep: () => Promise<void>): void => void deferredSteps.push(runStep);
      const options = { signal: controller.signal, isDelivered, deferStep };
      // A request counts until its work ends, even if its client has left.
      requestCount++;
      const replies = await runCalls(provider, [body].flat(), options).finally(
        () => requestCount--,
      );
      try {
        await Promise.all(deferredSteps.map((runStep) => runStep()));
      } catch (error) {
        // Any complete response would count as the delivery of a poll.
        return void response.destroy(error as Error);
      }
      if (replies.length === 0) response.status(204).end();
      else response.type("json").end(Array.isArray(body) ? `[${replies.join(",")}]` : replies[0]);
    },
  );
  router.all("/", (_request, response) =>
    sendFailure(response.set("allow", "POST"), 405, INVALID_REQUEST, "expected a POST request"),
  );
  return router.use(handleBodyError);
}

export function sendFailure(
  response: Response,
  status: number,
  code: number,
  message: string,
): void {
  response
    .status(status)
    .type("json")
    .end(formatReply(null, { error: { code, message } }));
}

const handleBodyError: ErrorRequestHandler = ({ type, status = 400 }, _request, response, _next) =>
  type === "entity.too.large"
    ? sendFailure(response, status, INVALID_REQUEST, `the body exceeds ${MAX_BODY_SIZE} bytes`)
    : sendFailure(response, status, PARSE_ERROR, "the body is not uncompressed JSON in UTF-8");

/** Returns the replies in order, without those of notifications. */
async function runCalls(
  provider: VerifiedProvider,
  calls: readonly unknown[],
  options: Required<RequestOptions>,
): Promise<string[]> {
  let responseSize = 0;
  const replies = await pLimit(CONCURRENT_BATCH_CALL_COUNT).map(calls, async (call) => {
    if (options.signal.aborted) return [];
    const { jsonrpc, id, method, params } = Object(call);
    const hasValidId = (id ?? null) === null || ["string", "number"].includes(typeof id);
    if (jsonrpc !== "2.0" || typeof method !== "string" || !hasValidId) {
      const message = 'expected an object with "jsonrpc": "2.0", a method, and a scalar id';
      const error = { code: INVALID_REQUEST, message };
      return formatReply(hasValidId ? (id ?? null) : null, { error });
    }
    if (responseSize > MAX_BATCH_RESPONSE_SIZE) {
      const message = `the replies of the batch exceed ${MAX_BATCH_RESPONSE_SIZE} bytes`;
      return id === undefined ? [] : formatReply(id, { error: { code: LIMIT_EXCEEDED, message } });
    }
    const outcome = await provider.request({ method, params }, options).then(
      (result) => ({ result }),
      (error) => ({ error: formatError(error) }),
    );
    if (id === undefined) return [];
    const reply = formatReply(id, outcome);
    responseSize += reply.length;
    return reply;
  });
  return replies.flat();
}

function formatError(error: unknown): object {
  if (!(error instanceof ProviderError))
    return { code: INTERNAL_ERROR, message: describeError(error) };
  return { code: error.code, message: describeError(error.message), data: error.data };
}

function formatReply(id: Id, outcome: object): string {
  return JSON.stringify({ jsonrpc: "2.0", id, ...outcome });
}
