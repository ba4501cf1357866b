/** WebSockets outside Node.js. The `imports` of package.json select this. */
import type { SocketFactory } from "./socket-stream.ts";

/** The platform sends no `Authorization` header, and would log credentials in the URL. */
export const createWebSocket: SocketFactory = (url, authorization) =>
  authorization === undefined && typeof WebSocket !== "undefined" ? new WebSocket(url) : undefined;
