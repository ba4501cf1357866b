/** The `newHeads` subscription of a chain node. */
import type { WebSocket } from "ws";
import type { Endpoint } from "../endpoint.ts";
import { isHeader } from "../rpc-results.ts";

export interface HeadListener {
  readonly onSubscribe: () => void;
  readonly onHeight: (height: number) => void;
  /** Called once, also if the subscription never starts. */
  readonly onEnd: (cause: string) => void;
}

const SUBSCRIPTION_TIMEOUT_MS = 10_000;
const REQUEST = { jsonrpc: "2.0", id: 1, method: "eth_subscribe", params: ["newHeads"] };

/** Returns a function that ends the subscription. */
export function subscribeToHeads(
  endpoint: Endpoint,
  listener: HeadListener,
): (cause: string) => void {
  const socket: WebSocket = endpoint.openWebSocket();
  let firstCause: string | undefined;
  const endSubscription = (cause: string): void => {
    firstCause ??= cause;
    socket.terminate();
  };
  const timer = setTimeout(
    endSubscription,
    SUBSCRIPTION_TIMEOUT_MS,
    `no subscription after ${SUBSCRIPTION_TIMEOUT_MS} ms`,
  );
  socket.on("open", () => socket.send(JSON.stringify(REQUEST)));
  socket.on("error", ({ message }) => endSubscription(message));
  socket.on("close", () => {
    clearTimeout(timer);
    listener.onEnd(firstCause ?? "the server closed the connection");
  });
  socket.on("message", (data) => {
    const { id, result, params } = parseMessage(String(data));
    const head = Object(Object(params).result);
    if (isHeader(head)) listener.onHeight(Number(head.number));
    else if (id === REQUEST.id && result) {
      clearTimeout(timer);
      listener.onSubscribe();
    } else endSubscription(`unexpected message: ${String(data).slice(0, 200)}`);
  });
  return endSubscription;
}

function parseMessage(text: string): Record<string, unknown> {
  try {
    return Object(JSON.parse(text));
  } catch {
    return {};
  }
}
