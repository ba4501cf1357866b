/** Servers that answer every request with an endless response, and read nothing after its head. */
import { createHash } from "node:crypto";
import { once } from "node:events";
import { type AddressInfo, createServer, type Socket } from "node:net";
import { Readable } from "node:stream";
import type { Scope } from "./helpers.ts";

interface Flood {
  /** What precedes the flood, given the request's head. */
  readonly formatHead: (request: string) => string | Buffer;
  readonly unit: string | Buffer;
  /** Limits a flood whose messages take long to process. */
  readonly maxSize?: number;
}

const CHUNK_SIZE = 65_536;
const MAX_STREAM_COUNT = 2;
const BEGINNING = encodeFrame(0x82, Buffer.of(129, 0, 0, 0, 0, 0, 0, 1, 0));
const PONG = encodeFrame(0x8a, Buffer.alloc(125));

function encodeFrame(firstByte: number, payload: Buffer): Buffer {
  return Buffer.concat([Buffer.of(firstByte, payload.length), payload]);
}

function createSocketFlood(unit: Buffer, prefix: Buffer = Buffer.of()): Flood {
  const formatHead = (request: string): Buffer => {
    const key = /^sec-websocket-key: (\S+)/im.exec(request)?.[1];
    const accept = createHash("sha1")
      .update(`${key}258EAFA5-E914-47DA-95CA-C5AB0DC85B11`)
      .digest("base64");
    const head = `HTTP/1.1 101 Switching Protocols\r\nconnection: upgrade\r\nupgrade: websocket\r\nsec-websocket-accept: ${accept}\r\n\r\n`;
    return Buffer.concat([Buffer.from(head), BEGINNING, prefix]);
  };
  return { formatHead, unit };
}

const FLOODS: Record<string, Flood> = {
  pings: createSocketFlood(encodeFrame(0x89, Buffer.alloc(125))),
  heartbeats: {
    ...createSocketFlood(encodeFrame(0x82, Buffer.alloc(125, 128))),
    maxSize: 32 << 20,
  },
  beginnings: { ...createSocketFlood(BEGINNING), maxSize: 8 << 20 },
  // A fragment that is a view of its read keeps all of that in memory.
  "sparse fragments": createSocketFlood(
    Buffer.concat([encodeFrame(0, Buffer.of(128)), ...Array(512).fill(PONG)]),
    encodeFrame(2, Buffer.of(128)),
  ),
  headers: { formatHead: () => "HTTP/1.1 200 OK\r\n", unit: "name: value\r\n" },
  body: { formatHead: () => "HTTP/1.1 200 OK\r\n\r\n", unit: "[" },
  "error body": { formatHead: () => "HTTP/1.1 500 Error\r\n\r\n", unit: " " },
  event: { formatHead: () => "HTTP/1.1 200 OK\r\n\r\n", unit: "data: x\n" },
  "interim responses": {
    formatHead: () => "",
    unit: `HTTP/1.1 103 Early Hints\r\nlink: ${"x".repeat(999)}\r\n\r\n`,
  },
};

export interface FloodServer {
  readonly url: string;
  /** Whether it has sent its size to a stream, or its streams have been dropped. It is silent from then on. */
  hasEnded(): boolean;
}

/** Starts one server for each kind of flood, which sends up to `size` bytes. */
export function startFloodServers(scope: Scope, size: number): Promise<FloodServer[]> {
  return Promise.all(Object.values(FLOODS).map((flood) => startFloodServer(scope, flood, size)));
}

async function startFloodServer(
  scope: Scope,
  { formatHead, unit, maxSize = Infinity }: Flood,
  size: number,
): Promise<FloodServer> {
  const chunk = Buffer.alloc(Math.ceil(CHUNK_SIZE / unit.length) * unit.length, unit);
  let [sentSize, streamCount] = [0, 0];
  const hasEnded = (): boolean =>
    streamCount > MAX_STREAM_COUNT || sentSize >= Math.min(size, maxSize);
  function* generateChunks(request: string): Generator<string | Buffer> {
    yield formatHead(request);
    for (; !hasEnded(); sentSize += request.includes("/stream") ? chunk.length : 0) yield chunk;
  }
  const sockets = new Set<Socket>();
  const server = createServer((socket) => {
    sockets.add(socket.on("error", () => undefined).on("close", () => sockets.delete(socket)));
    socket.once("data", (request) => {
      socket.pause();
      if (request.includes("/stream")) streamCount++;
      // A relay asks for a stream only after this answer.
      if (request.includes("/latest") && streamCount <= MAX_STREAM_COUNT)
        socket.end('HTTP/1.1 404 Not Found\r\n\r\n{"error":{"code":"no_certificate"}}');
      else Readable.from(generateChunks(String(request))).pipe(socket, { end: false });
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  scope.after(() => {
    server.close();
    for (const socket of sockets) socket.destroy();
  });
  return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, hasEnded };
}
