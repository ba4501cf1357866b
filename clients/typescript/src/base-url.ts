/** Parses the URL of an endpoint, and separates its credentials from the text that may be shown. */
import { PelagicError } from "./errors.ts";

/** An `@` in the path is refused: it may be the end of a password that contains a `/`. */
const URL_PATTERN = /^https?:\/\/[^/\\?#]+(\/[^?#@]*)?$/i;

/** Returns the URL without credentials, and the header of Basic authentication if it had any. */
export function parseBaseUrl(
  endpoint: string,
  index: number,
): [baseUrl: string, authorization: string | undefined] {
  if (!URL_PATTERN.test(String(endpoint).trim()) || !URL.canParse(endpoint)) {
    throw new PelagicError(
      "invalid_argument",
      `endpoints[${index}] is not http://[USER:PASSWORD@]HOST[:PORT][/PREFIX], or the same with https; percent-encode each /, ? and # in USER:PASSWORD, and each @ in PREFIX`,
    );
  }
  const { origin, pathname, username, password } = new URL(endpoint);
  // `btoa` takes one character per byte, and `decodeURIComponent` would throw for a literal `%`.
  const credentials = `${username}:${password}`.replace(/%([0-9a-f]{2})/gi, (_, hex: string) =>
    String.fromCharCode(Number.parseInt(hex, 16)),
  );
  const authorization = username || password ? `Basic ${btoa(credentials)}` : undefined;
  return [origin + pathname.replace(/\/+$/, ""), authorization];
}
