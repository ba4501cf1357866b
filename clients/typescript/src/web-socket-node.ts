/** WebSockets in Node.js, through the same agents and lookups as `fetchResponse`. */
import http from "node:http";
import https from "node:https";
import { WebSocket } from "ws";
import { lookUpHost } from "./lookup-node.ts";
import { MAX_MESSAGE_SIZE, type Socket, type SocketFactory } from "./socket-stream.ts";

/** Each fragment keeps its whole read of up to 64 KiB in memory. A server sends none. */
const MAX_FRAGMENT_COUNT = 16;

export const createWebSocket: SocketFactory = (url, authorization) => {
  const connectOptions = { lookup: lookUpHost };
  const socket = new WebSocket(url, {
    ...connectOptions,
    agent: (url.startsWith("wss:") ? https : http).globalAgent,
    headers: { "user-agent": "pelagic-client", ...(authorization && { authorization }) },
    maxPayload: MAX_MESSAGE_SIZE,
    maxFragments: MAX_FRAGMENT_COUNT,
    perMessageDeflate: false,
  });
  // The global agent sends a TCP keep-alive each second, which costs an endpoint on standby 4.5 MB a day.
  socket.on("upgrade", (response) => response.socket.setKeepAlive(false));
  return socket as unknown as Socket;
};
