/** A server of the binary stream, whose heights a test publishes. */
import type { WebSocket } from "ws";
import type { Scope } from "./helpers.ts";
import { createChainHandler, startServer } from "./mock-server.ts";
import type { TestChain } from "./test-chain.ts";

const BEGINNING = 129;

export class MockStream {
  url = "";
  /** Signs the certificates that it sends from now on. */
  chain: TestChain;
  /** The certificates sent so far. */
  sentCount = 0;
  /** The query of each subscription so far. */
  readonly queries: string[] = [];
  readonly sockets = new Map<WebSocket, { nextHeight: number; skipsHeights: boolean }>();
  #finalHeight: number;

  private constructor(chain: TestChain, finalHeight: number) {
    this.chain = chain;
    this.#finalHeight = finalHeight;
  }

  /** It sends a newest-only subscription each published height, whatever its interval. */
  static async start(scope: Scope, chain: TestChain, finalHeight: number): Promise<MockStream> {
    const stream = new MockStream(chain, finalHeight);
    stream.url = await startServer(
      scope,
      (url, response) => createChainHandler(chain, stream.#finalHeight)(url, response),
      (socket, { url = "" }) => {
        stream.#subscribe(socket, url.split("?")[1] ?? "");
        socket.on("message", (query) => stream.#subscribe(socket, String(query)));
        socket.on("close", () => stream.sockets.delete(socket));
      },
    );
    return stream;
  }

  publishHeight(height: number): void {
    this.#finalHeight = height;
    for (const [socket, subscription] of this.sockets) {
      if (subscription.skipsHeights)
        subscription.nextHeight = Math.max(subscription.nextHeight, height);
      for (; subscription.nextHeight <= height; this.sentCount++)
        socket.send(Buffer.from(this.chain.getEncoded(subscription.nextHeight++), "hex"));
    }
  }

  #subscribe(socket: WebSocket, query: string): void {
    const parameters = new URLSearchParams(query);
    const nextHeight = Number(parameters.get("from") ?? parameters.get("min_height") ?? Infinity);
    this.queries.push(query);
    this.sockets.set(socket, { nextHeight, skipsHeights: parameters.has("min_interval_ms") });
    const beginning = Buffer.alloc(9, BEGINNING);
    beginning.writeBigUInt64BE(BigInt(this.#finalHeight), 1);
    socket.send(beginning);
    this.publishHeight(this.#finalHeight);
  }
}
