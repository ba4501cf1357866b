import { randomBytes } from "node:crypto";
import { join } from "node:path";
import type { FreshnessOptions, TrustAnchor } from "pelagic-client";
import { DirectoryStore } from "pelagic-client/node";
import { createVerifiedProvider, ProviderError, type VerifiedProvider } from "pelagic-provider";
import type { Endpoint } from "../endpoint.ts";
import { getDefaultStateDirectory, type ListenAddress, type RpcOptions } from "../options.ts";
import { Problem } from "../problem.ts";
import { createRelayClient } from "../relayer/relay-client.ts";
import { Service } from "../service.ts";
import { type AccessOptions, createAccessGuard } from "./access.ts";
import { FilterDirectory } from "./filter-directory.ts";
import { createJsonRpcRouter } from "./json-rpc.ts";

const READINESS_INTERVAL_MS = 10_000;

export interface ProxyOptions extends RpcOptions, AccessOptions, Partial<FreshnessOptions> {
  readonly anchor: TrustAnchor;
  readonly url: readonly Endpoint[];
  readonly chainId?: number;
  readonly osakaTime?: number;
  readonly stateDirectory?: string;
  readonly listen: ListenAddress;
}

export async function runProxy(options: ProxyOptions, freshness?: FreshnessOptions): Promise<void> {
  const { anchor, url, rpcUrl, rpcTimeoutMs, chainId, osakaTime, stateDirectory } = options;
  const service = new Service("proxy", createAccessGuard(options));
  const store = stateDirectory === undefined ? undefined : new DirectoryStore(stateDirectory);
  const filterStore = openFilterDirectory(options, service);
  void filterStore?.pruneRecords();
  const provider = createVerifiedProvider({
    client: createRelayClient(service, anchor, url, { freshness, store }),
    rpcUrl: rpcUrl.origin,
    rpcFetch: (_url, init) => rpcUrl.sendRequest("", init),
    rpcTimeoutMs,
    chainId,
    osakaTime,
    filterStore,
  });
  service.app.use(createJsonRpcRouter(provider));
  service.setStopTask(async () => filterStore?.finishDeliveries());
  await service.startListening(options.listen);
  await service.repeatTask("state", READINESS_INTERVAL_MS, () => probeState(provider));
}

/** Returns undefined for a user without a home directory. */
function openFilterDirectory(
  { anchor, stateDirectory }: ProxyOptions,
  service: Service,
): FilterDirectory | undefined {
  try {
    const directory = stateDirectory ?? getDefaultStateDirectory();
    return new FilterDirectory(join(directory, `filters-${anchor.fingerprint}`), service);
  } catch {
    const message =
      "the user has no home directory; a restart ends all filters, so set --state-directory";
    service.logWarning({ code: "filters_not_stored" }, message);
    return undefined;
  }
}

/** A balance needs a certificate, a header and a proof. No cache has that of a random address. */
async function probeState(provider: VerifiedProvider): Promise<void> {
  try {
    await provider.request({
      method: "eth_getBalance",
      params: [`0x${randomBytes(20).toString("hex")}`],
    });
  } catch (error) {
    if (!(error instanceof ProviderError)) throw error;
    const code = error.reason === "certificate_unavailable" ? "no_certificates" : "rpc_failed";
    throw new Problem(code, error.message);
  }
}
