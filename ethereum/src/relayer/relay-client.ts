import { type ClientOptions, PelagicClient, type TrustAnchor } from "pelagic-client";
import type { Endpoint } from "../endpoint.ts";
import { redactSecrets } from "../redaction.ts";
import type { Service } from "../service.ts";

/** Returns a client that knows relay `N` only as `ORIGIN/[url-N]`, and logs its failures. */
export function createRelayClient(
  service: Service,
  anchor: TrustAnchor,
  relays: readonly Endpoint[],
  options: Pick<ClientOptions, "freshness" | "store"> = {},
): PelagicClient {
  return new PelagicClient({
    ...options,
    anchor,
    endpoints: relays.map(({ origin }, index) => `${origin}/[url-${index + 1}]`),
    fetch: (url, init) => {
      const [, number, target = ""] = /\/\[url-(\d+)\](.*)/.exec(String(url)) ?? [];
      return (relays[Number(number) - 1] as Endpoint).sendRequest(target, init);
    },
    onEndpointFailure: ({ endpoint, error }) =>
      service.logWarning({ endpoint: redactSecrets(endpoint), code: error.code }, error.message),
  });
}
