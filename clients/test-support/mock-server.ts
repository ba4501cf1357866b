/** Loopback HTTP servers that play correct and dishonest endpoints. */
import { once } from "node:events";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { type WebSocket, WebSocketServer } from "ws";
import type { Scope } from "./helpers.ts";
import { listIntegers, type TestChain } from "./test-chain.ts";

export type Handler = (url: URL, response: ServerResponse) => void;
export type SocketHandler = (socket: WebSocket, request: IncomingMessage) => void;

/**
 * Serves `handleRequest` until the test ends, and returns the base URL. Without `handleSocket`, it
 * refuses WebSockets.
 */
export async function startServer(
  context: Scope,
  handleRequest: Handler,
  handleSocket?: SocketHandler,
): Promise<string> {
  const server = createServer((request, response) =>
    handleRequest(new URL(request.url ?? "", "http://127.0.0.1"), response),
  );
  const sockets = new WebSocketServer({ server, verifyClient: () => handleSocket !== undefined });
  sockets.on("connection", (socket, request) =>
    handleSocket?.(
      socket.on("error", () => undefined),
      request,
    ),
  );
  context.after(() => {
    for (const socket of sockets.clients) socket.terminate();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** Answers 401 to a request without Basic authentication as `credentials`. */
export function requireCredentials(credentials: string, handleRequest: Handler): Handler {
  const expected = `Basic ${Buffer.from(credentials).toString("base64")}`;
  return (url, response) =>
    response.req.headers.authorization === expected
      ? handleRequest(url, response)
      : response.writeHead(401, { "www-authenticate": 'Basic realm="test"' }).end();
}

export function sendJson(response: ServerResponse, body: unknown, status = 200): void {
  response.writeHead(status, { "content-type": "application/json" }).end(JSON.stringify(body));
}

export function sendError(
  response: ServerResponse,
  status: number,
  code: string,
  fields: object = {},
): void {
  sendJson(response, { error: { code, message: code, ...fields } }, status);
}

export function formatEvent(encoded: string): string {
  return `data: ${JSON.stringify({ encoded })}\n\n`;
}

/** Serves the heights of `chain` up to `finalHeight`. It ignores `min_height`. */
export function createChainHandler(chain: TestChain, finalHeight: number): Handler {
  return (url, response) => {
    const resource = url.pathname.split("/").at(-1);
    const from = Number(url.searchParams.get("from"));
    const count = Math.min(finalHeight - from + 1, Number(url.searchParams.get("limit") ?? 1000));
    const listEncodings = (): string[] =>
      listIntegers(from, count).map((height) => chain.getEncoded(height));
    const height = resource === "latest" ? finalHeight : Number(resource);
    if (url.pathname.includes("/v1/v1/")) {
      sendError(response, 404, "unknown_path");
    } else if (url.pathname.includes("/rounds/")) {
      sendRound(response, chain, finalHeight, Number(resource));
    } else if (resource === "stream") {
      response.write(`: open\n\n${listEncodings().map(formatEvent).join("")}`);
    } else if (resource === "certificates") {
      sendJson(response, { certificates: listEncodings().map((encoded) => ({ encoded })) });
    } else if (height <= finalHeight) {
      sendJson(response, { encoded: chain.getEncoded(height) });
    } else {
      sendError(response, 404, "not_final");
    }
  };
}

function sendRound(
  response: ServerResponse,
  chain: TestChain,
  finalHeight: number,
  round: number,
): void {
  const height = chain.findHeight(round);
  if (height > finalHeight) {
    sendError(response, 404, "round_pending");
  } else if (chain.computeRound(height) === round) {
    sendJson(response, { encoded: chain.getEncoded(height) });
  } else {
    sendError(response, 404, "round_skipped", { next_height: height });
  }
}
