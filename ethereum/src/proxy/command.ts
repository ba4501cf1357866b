/** `pelagic-ethereum proxy`: the verified provider as a JSON-RPC server. */
import { type Command, InvalidArgumentError } from "commander";
import type { FreshnessOptions } from "pelagic-client";
import {
  createAnchorOption,
  createIntegerParser,
  createListenOption,
  createRelayUrlOption,
  createRpcTimeoutOption,
  createRpcUrlOption,
} from "../options.ts";
import type { ProxyOptions } from "./proxy.ts";

export function addProxyCommand(program: Command): void {
  const parsePositive = createIntegerParser(1, Number.MAX_SAFE_INTEGER);
  const parseTime = createIntegerParser(0, Number.MAX_SAFE_INTEGER);
  program
    .command("proxy")
    .description("serve Ethereum JSON-RPC, and verify every answer against final certificates")
    .addOption(createAnchorOption())
    .addOption(createRelayUrlOption())
    .addOption(createRpcUrlOption("an untrusted JSON-RPC endpoint of the chain"))
    .addOption(createRpcTimeoutOption())
    .option(
      "--chain-id <ID>",
      "the EIP-155 chain id (default: a final transaction's)",
      parsePositive,
    )
    .option("--osaka-time <SECONDS>", "the Unix time of the Osaka fork, or never", (text) =>
      text === "never" ? Infinity : parseTime(text),
    )
    // The client's `freshness` says why it is off (journal/design/endpoint-redundancy.md).
    .option("--max-age-ms <MS>", "refuse a latest block whose round is older", parsePositive)
    .option("--genesis-time-ms <MS>", "the Unix time at which round 0 was due", parseTime)
    .option("--round-interval-ms <MS>", "the time between two rounds", parsePositive)
    .option(
      "--state-directory <DIRECTORY>",
      "keeps the highest final height and the filters across restarts (default: only the filters, in ~/.local/state/pelagic-ethereum)",
    )
    .option(
      "--allowed-origin <ORIGIN>",
      "a web origin that may send requests; repeatable",
      appendOrigin,
    )
    .option(
      "--allowed-host <NAME>",
      "a host name of this proxy other than localhost; repeatable",
      appendHost,
    )
    .addOption(createListenOption("127.0.0.1:7410"))
    .action(async (options: ProxyOptions, command: Command) => {
      const freshness = selectFreshness(options, command);
      // The other commands do not need the provider's libraries in memory.
      await (await import("./proxy.ts")).runProxy(options, freshness);
    });
}

function selectFreshness(options: ProxyOptions, command: Command): FreshnessOptions | undefined {
  const { genesisTimeMs, roundIntervalMs, maxAgeMs } = options;
  if (genesisTimeMs !== undefined && roundIntervalMs && maxAgeMs)
    return { genesisTimeMs, roundIntervalMs, maxAgeMs };
  if ((genesisTimeMs ?? roundIntervalMs ?? maxAgeMs) === undefined) return undefined;
  command.error("error: --max-age-ms, --genesis-time-ms and --round-interval-ms need each other");
}

function appendOrigin(text: string, origins: string[] = []): string[] {
  if (!/^[a-z][a-z0-9+.-]*:\/\/[^/?#@*]+\/?$/i.test(text) || !URL.canParse(text))
    throw new InvalidArgumentError("Expected SCHEME://HOST[:PORT].");
  // The `origin` of an extension's URL is "null", which any sandboxed page can send.
  const { protocol, host } = new URL(text);
  return [...origins, `${protocol}//${host}`];
}

function appendHost(text: string, hosts: string[] = []): string[] {
  if (/^[\w.-]+$/.test(text)) return [...hosts, text.toLowerCase()];
  throw new InvalidArgumentError("Expected a host name without a port.");
}
