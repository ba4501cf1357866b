/** Loopback proxies that behave as hosted RPC providers and authenticating gateways do. */
import { type ServerResponse, request as sendRequest } from "node:http";
import { json } from "node:stream/consumers";
import { type Hex, numberToHex, parseTransaction } from "viem";
import type { Scope } from "../../clients/test-support/helpers.ts";
import { sendJson, startServer } from "../../clients/test-support/mock-server.ts";

export interface RpcRequest {
  readonly id?: number;
  readonly method: string;
  readonly params?: readonly unknown[];
}

export interface Exchange {
  readonly request: RpcRequest;
  readonly response: ServerResponse;
  /** Returns the chain node's reply to `request`, or to the exchange's own request. */
  callBackend(request?: RpcRequest): Promise<{ result?: unknown }>;
}

export type Behavior = (exchange: Exchange) => unknown;

export const forwardRequest: Behavior = async ({ response, callBackend }) =>
  sendJson(response, await callBackend());

export function createErrorReply(code: number, message: string, status = 200): Behavior {
  return ({ request: { id }, response }) =>
    sendJson(response, { jsonrpc: "2.0", id, error: { code, message } }, status);
}

function createResultReply(result: unknown): Behavior {
  return ({ request: { id }, response }) => sendJson(response, { jsonrpc: "2.0", id, result });
}

function createHtmlReply(status: number): Behavior {
  const headers = { "content-type": "text/html", "retry-after": "3600" };
  return ({ response }) =>
    response.writeHead(status, headers).end(`<html>${"<p>Just a moment</p>".repeat(1000)}</html>`);
}

/** Answers as a backend that lacks the newest block. */
const answerFromLaggingBackend: Behavior = async (exchange) => {
  const { request, response, callBackend } = exchange;
  const reply = await callBackend({ method: "eth_getBlockByNumber", params: ["latest", false] });
  const newest = reply.result as { number: Hex; hash: Hex; transactions: Hex[] };
  const parameterText = JSON.stringify(request.params ?? []);
  const unknownValues = [newest.number, newest.hash, ...newest.transactions];
  if (unknownValues.some((value) => parameterText.includes(`"${value}"`))) {
    const isLookup = /getBlock|Receipt/.test(request.method);
    return (isLookup ? FAULTS.nullResult : createErrorReply(-32000, "header not found"))(exchange);
  }
  const parent = numberToHex(Math.max(Number(newest.number) - 1, 0));
  const params = request.params?.map((value) => (value === "latest" ? parent : value));
  sendJson(response, await callBackend({ ...request, params }));
};

export const FAULTS = {
  rateLimit: createErrorReply(-32005, "request limit reached", 429),
  rateLimitWithStatus200: createErrorReply(429, "compute units per second exceeded"),
  htmlWithStatus429: createHtmlReply(429),
  htmlWithStatus502: createHtmlReply(502),
  htmlWithStatus200: createHtmlReply(200),
  emptyBody: ({ response }) => response.writeHead(503).end(),
  indexingError: createErrorReply(-32000, "transaction indexing is in progress"),
  nullResult: createResultReply(null),
  emptyObject: createResultReply({}),
  textResult: createResultReply("upstream unavailable"),
  laggingBackend: answerFromLaggingBackend,
  // The last three reach the chain node, so a transaction is sent although its request fails.
  truncatedJson: async ({ response, callBackend }) =>
    response.end(JSON.stringify(await callBackend()).slice(0, -5)),
  connectionReset: ({ response, callBackend }) => callBackend().then(() => response.destroy()),
  stalledBody: ({ response, callBackend }) => callBackend().then(() => response.write("{")),
} satisfies Record<string, Behavior>;

/** Forwards `limit` requests in each second, and refuses the others. */
export function createRateLimit(limit: number): Behavior {
  let [second, requestCount] = [0, 0];
  return (exchange) => {
    const currentSecond = Math.floor(performance.now() / 1000);
    if (currentSecond !== second) [second, requestCount] = [currentSecond, 0];
    return (++requestCount > limit ? FAULTS.rateLimit : forwardRequest)(exchange);
  };
}

/** Applies `behaviors` in rotation to the requests of each method. */
export function createRotation(behaviors: readonly Behavior[]): Behavior {
  const requestCounts = new Map<string, number>();
  return (exchange) => {
    const requestCount = requestCounts.get(exchange.request.method) ?? 0;
    requestCounts.set(exchange.request.method, requestCount + 1);
    return behaviors[requestCount % behaviors.length]?.(exchange);
  };
}

export interface Provider {
  readonly url: string;
  readonly requests: RpcRequest[];
  behavior: Behavior;
}

/** Starts a proxy of the chain node at `backendUrl`. It refuses every batch. */
export async function startProvider(scope: Scope, backendUrl: string): Promise<Provider> {
  const handleRequest = async (response: ServerResponse): Promise<unknown> => {
    const request = (await json(response.req)) as RpcRequest;
    const callBackend = async (backendRequest = request): Promise<object> => {
      const body = JSON.stringify({ jsonrpc: "2.0", id: 0, ...backendRequest });
      const headers = { "content-type": "application/json" };
      return (await fetch(backendUrl, { method: "POST", headers, body })).json();
    };
    provider.requests.push(request);
    const refuseBatch = createErrorReply(-32600, "batch too large", 413);
    const behavior = Array.isArray(request) ? refuseBatch : provider.behavior;
    return behavior({ request, response, callBackend });
  };
  const url = await startServer(scope, (_url, response) => {
    handleRequest(response).catch(() => response.destroy());
  });
  const provider: Provider = { url, requests: [], behavior: forwardRequest };
  return provider;
}

/** Returns the distinct transactions that `provider` has received, oldest first. */
export function listTransactions({ requests }: Provider): ReturnType<typeof parseTransaction>[] {
  const sent = requests.filter(({ method }) => method === "eth_sendRawTransaction");
  const encodings = new Set(sent.map(({ params }) => params?.[0] as Hex));
  return [...encodings].map((encoded) => parseTransaction(encoded));
}

const [PASSWORD, PATH_KEY, QUERY_KEY] = ["hunter€/2%", "PathKeyZq81Xw7", "QueryKey+Vt63=="];
const BASIC_CREDENTIAL = Buffer.from(`:${PASSWORD}`).toString("base64");
/** Matches a part of each credential of a gateway's URL, in any encoding. */
export const CREDENTIAL_PATTERN = new RegExp(`hunter|Zq81|Vt63|${BASIC_CREDENTIAL.slice(0, 8)}`);

export interface Gateway {
  /** It has a password, and API keys in its path and query. */
  readonly url: string;
  /** While it is set, each request gets this status, and an error that quotes the credentials. */
  errorStatus: number | undefined;
}

/** Starts a proxy of `backendUrl` that requires every credential of its URL. */
export async function startGateway(scope: Scope, backendUrl: string): Promise<Gateway> {
  const prefix = `/v3/${PATH_KEY}`;
  const origin = await startServer(scope, ({ pathname, searchParams, search }, response) => {
    const { headers, method, url } = response.req;
    const isAuthorized =
      headers.authorization === `Basic ${BASIC_CREDENTIAL}` &&
      pathname.startsWith(prefix) &&
      searchParams.get("apikey") === QUERY_KEY;
    if (!isAuthorized || gateway.errorStatus) {
      const message = `denied ${url} ${headers.authorization} ${PASSWORD} ${QUERY_KEY}`;
      return sendJson(response, { error: { code: -32002, message } }, gateway.errorStatus ?? 401);
    }
    const target = backendUrl + (pathname.slice(prefix.length) || "/") + search;
    const backendRequest = sendRequest(target, { method, headers }, (reply) => {
      reply.pipe(response.writeHead(reply.statusCode ?? 502, reply.headers));
    });
    response.req.pipe(backendRequest).on("error", () => response.destroy());
  });
  const base = origin.replace("//", `//:${encodeURIComponent(PASSWORD)}@`);
  const url = `${base}${prefix}?apikey=${encodeURIComponent(QUERY_KEY)}`;
  const gateway: Gateway = { url, errorStatus: undefined };
  return gateway;
}
