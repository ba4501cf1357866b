/**
 * An HTTP server whose URL may hold credentials in its user information, host, path or query.
 *
 * No library receives the URL, so none can quote it. What the server itself quotes is redacted.
 */
import { unescape as decodeComponent } from "node:querystring";
import { fetchResponse } from "pelagic-client/node";
import { WebSocket } from "ws";
import { registerSecret } from "./redaction.ts";

/** Shorter path segments and query values, such as `v3` and `eth`, are not API keys. */
const MIN_KEY_LENGTH = 5;
/** Shorter labels of a host name are not API keys. */
const MIN_HOST_KEY_LENGTH = 32;
const MAX_WEBSOCKET_MESSAGE_SIZE = 1 << 20;

export class Endpoint {
  readonly #url: URL;
  readonly #authorization: string | undefined;

  constructor(text: string) {
    const url = new URL(text);
    const queryValues = url.search.split(/[?&]/).map((pair) => pair.replace(/^.*?=(?=[^=])/, ""));
    const parts = [url.username, ...url.pathname.split("/"), ...queryValues];
    for (const secret of [
      url.password || url.username,
      ...parts.filter((part) => part.length >= MIN_KEY_LENGTH),
      ...url.hostname.split(".").filter((label) => label.length >= MIN_HOST_KEY_LENGTH),
    ]) {
      registerSecret(secret);
      registerSecret(decodeComponent(secret));
    }
    if (url.username || url.password) {
      const userInformation = decodeComponent(`${url.username}:${url.password}`);
      const credential = Buffer.from(userInformation).toString("base64");
      registerSecret(credential);
      this.#authorization = `Basic ${credential}`;
    }
    this.#url = url;
  }

  /** Identifies the server in messages. */
  get origin(): string {
    return this.#url.origin;
  }

  get hasUserInformation(): boolean {
    return this.#authorization !== undefined;
  }

  /** Fetches `target`, a path with an optional query, below the URL. "" is the URL itself. */
  sendRequest(target: string, init: RequestInit = {}): Promise<Response> {
    const [path, query] = target.split("?");
    const { origin, pathname, search } = this.#url;
    const url = new URL(origin);
    url.pathname = path ? pathname.replace(/\/+$/, "") + path : pathname;
    url.search = [search, query].filter(Boolean).join("&");
    const headers = new Headers(init.headers);
    if (this.#authorization) headers.set("authorization", this.#authorization);
    // The global `fetch` decompresses without a limit, and follows a redirect to any host.
    return fetchResponse(url.href, { ...init, headers });
  }

  /** Upgrades a request for the URL itself. Like `sendRequest`, it neither decompresses nor follows a redirect. */
  openWebSocket(): WebSocket {
    const { origin, pathname, search } = this.#url;
    return new WebSocket(origin + pathname + search, {
      headers: this.#authorization ? { authorization: this.#authorization } : {},
      perMessageDeflate: false,
      maxPayload: MAX_WEBSOCKET_MESSAGE_SIZE,
    });
  }
}
