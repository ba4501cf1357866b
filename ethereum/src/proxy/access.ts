/** Keeps other sites' pages, which can reach a loopback port, from using the proxy. */
import { isIP } from "node:net";
import type { RequestHandler } from "express";
import { INVALID_REQUEST, sendFailure } from "./json-rpc.ts";

export interface AccessOptions {
  readonly allowedHost?: readonly string[];
  readonly allowedOrigin?: readonly string[];
}

export function createAccessGuard({
  allowedHost = [],
  allowedOrigin = [],
}: AccessOptions): RequestHandler {
  return (request, response, next) => {
    const { host = "", origin } = request.headers;
    const name = host.toLowerCase().replace(/:\d+$/, "");
    // A page can point its own name at this address (DNS rebinding), but not an IP literal.
    if (name !== "localhost" && !isIP(name.replace(/^\[|\]$/g, "")) && !allowedHost.includes(name))
      return sendFailure(response, 403, INVALID_REQUEST, "the Host is not an --allowed-host");
    response.vary("origin");
    if (origin === undefined) return next();
    if (!allowedOrigin.includes(origin))
      return sendFailure(response, 403, INVALID_REQUEST, "the Origin is not an --allowed-origin");
    response.set("access-control-allow-origin", origin);
    if (request.method !== "OPTIONS") return next();
    response.set({
      "access-control-allow-headers": "content-type",
      "access-control-allow-methods": "POST",
      "access-control-max-age": "600",
    });
    response.status(204).end();
  };
}
