/** A WebSocket proxy that requires a password, and can drop connections, and drop or alter messages. */
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { WebSocket, WebSocketServer } from "ws";
import type { Scope } from "../../clients/test-support/helpers.ts";

const USER_INFORMATION = "user:hunter22";

export interface WebSocketGateway {
  readonly url: string;
  /** While it is set, the backend's messages are dropped. */
  isSilent: boolean;
  convertMessage: (text: string) => string;
  closeConnections(): void;
}

export async function startWebSocketGateway(
  scope: Scope,
  backendUrl: string,
): Promise<WebSocketGateway> {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  server.on("connection", (client, { headers }) => {
    if (headers.authorization !== `Basic ${btoa(USER_INFORMATION)}`) return client.terminate();
    const backend = new WebSocket(backendUrl).on("error", () => client.terminate());
    client.pause();
    backend.on("open", () => client.resume());
    backend.on(
      "message",
      (data) => gateway.isSilent || client.send(gateway.convertMessage(String(data))),
    );
    client.on("message", (data) => backend.send(String(data)));
    client.on("close", () => backend.terminate());
  });
  await once(server, "listening");
  const gateway: WebSocketGateway = {
    url: `ws://${USER_INFORMATION}@127.0.0.1:${(server.address() as AddressInfo).port}`,
    isSilent: false,
    convertMessage: (text) => text,
    closeConnections: () => {
      for (const client of server.clients) client.terminate();
    },
  };
  scope.after(() => {
    gateway.closeConnections();
    server.close();
  });
  return gateway;
}
