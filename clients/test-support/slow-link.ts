/** Loopback TCP proxies whose responses share one rate limit, like the downlink of their client. */
import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { setTimeout } from "node:timers/promises";
import type { Scope } from "./helpers.ts";

const SEGMENT_SIZE = 4096;

export class SlowLink {
  /** The response bytes carried so far. */
  byteCount = 0;
  readonly #bitsPerSecond: number;
  #idleAtMs = 0;

  constructor(bitsPerSecond: number) {
    this.#bitsPerSecond = bitsPerSecond;
  }

  /** Returns the base URL of a new proxy for the loopback server at `url`. */
  async startProxy(scope: Scope, url: string): Promise<string> {
    const proxy = createServer({ noDelay: true }, (client) => {
      const server = connect(Number(new URL(url).port), "127.0.0.1");
      client.on("error", () => undefined).on("close", () => server.destroy());
      client.pipe(server);
      const closeClient = (): unknown => client.destroy();
      this.#forwardResponses(server, client).then(closeClient, closeClient);
    });
    await once(proxy.listen(0, "127.0.0.1"), "listening");
    scope.after(() => proxy.close());
    return `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
  }

  async #forwardResponses(server: AsyncIterable<Buffer>, client: Socket): Promise<void> {
    for await (const chunk of server) {
      for (let offset = 0; offset < chunk.length && client.writable; offset += SEGMENT_SIZE) {
        const segment = chunk.subarray(offset, offset + SEGMENT_SIZE);
        this.byteCount += segment.length;
        this.#idleAtMs =
          Math.max(this.#idleAtMs, performance.now()) +
          (8000 * segment.length) / this.#bitsPerSecond;
        await setTimeout(Math.max(this.#idleAtMs - performance.now(), 0));
        client.write(segment);
      }
    }
  }
}
