/** Parsers of command-line values. Each failure is a usage error that names the option. */

import { readFileSync } from "node:fs";
import { homedir } from "node:os";
import { join } from "node:path";
import { getSystemErrorMap } from "node:util";
import { InvalidArgumentError, Option } from "commander";
import { TrustAnchor } from "pelagic-client";
import { type Address, isAddress } from "viem";
import { Endpoint } from "./endpoint.ts";
import { registerSecret } from "./redaction.ts";
import { DEFAULT_RPC_TIMEOUT_MS } from "./rpc.ts";

export const MAX_DURATION_MS = 86_400_000;

export interface ListenAddress {
  readonly host: string;
  readonly port: number;
}

export interface RpcOptions {
  readonly rpcUrl: Endpoint;
  readonly rpcTimeoutMs: number;
}

export function createRpcUrlOption(description: string): Option {
  return new Option("--rpc-url <URL>", description)
    .env("ETH_RPC_URL")
    .argParser(parseHttpUrl)
    .makeOptionMandatory();
}

export function createRpcTimeoutOption(): Option {
  return new Option("--rpc-timeout-ms <MS>", "the timeout of one JSON-RPC request")
    .argParser(createIntegerParser(1, 600_000))
    .default(DEFAULT_RPC_TIMEOUT_MS);
}

export function createListenOption(defaultAddress: string): Option {
  return new Option("--listen <HOST:PORT>", "the address of this service's HTTP API")
    .argParser(parseListenAddress)
    .default(parseListenAddress(defaultAddress), defaultAddress);
}

export function createAnchorOption(): Option {
  return new Option("--anchor <FILE>", "the trust anchor")
    .argParser(readAnchorFile)
    .makeOptionMandatory();
}

export function createRelayUrlOption(): Option {
  return new Option("--url <URL>", "a Pelagic relay; repeat it for each one")
    .env("PELAGIC_RELAY_URLS")
    .argParser(appendRelayUrls)
    .makeOptionMandatory();
}

export function createStallTimeoutOption(): Option {
  return new Option(
    "--stall-timeout-ms <MS>",
    "report a problem after this long without a new certificate",
  )
    .argParser(createIntegerParser(1, MAX_DURATION_MS))
    .default(60_000);
}

/** `text` has one URL, or several that white space separates. */
function appendRelayUrls(text: string, relays: Endpoint[] = []): Endpoint[] {
  return [...relays, ...text.trim().split(/\s+/).map(parseHttpUrl)];
}

function parseAnchor(text: string): TrustAnchor {
  try {
    JSON.parse(text);
  } catch {
    // The parser's message quotes the text.
    throw new Error("The file is not JSON, expected the content of anchor.json.");
  }
  return new TrustAnchor(text);
}

export function parseHttpUrl(text: string): Endpoint {
  if (/^https?:\/\//i.test(text) && URL.canParse(text)) return new Endpoint(text);
  throw new InvalidArgumentError("Expected an http or https URL.");
}

export function parseUrlWithoutUser(text: string): Endpoint {
  const endpoint = parseHttpUrl(text);
  if (!endpoint.hasUserInformation) return endpoint;
  throw new InvalidArgumentError(
    "Expected no user name or password, since the Authorization header carries a token.",
  );
}

export function parseContractAddress(text: string): Address {
  if (isAddress(text)) return text;
  throw new InvalidArgumentError("Expected 0x and 40 hex digits, in lower case or checksummed.");
}

export function createIntegerParser(min: number, max: number): (text: string) => number {
  return (text) => {
    if (/^\d+$/.test(text) && Number(text) >= min && Number(text) <= max) return Number(text);
    throw new InvalidArgumentError(`Expected an integer from ${min} to ${max}.`);
  };
}

/**
 * `parseContent` receives the file's text, without a byte order mark or outer white space. No error
 * may quote that text or the path: by mistake, either can be a secret.
 */
export function createFileParser<Value>(
  parseContent: (text: string) => Value,
): (path: string) => Value {
  return (path) => {
    try {
      return parseContent(readTextFile(path).trim());
    } catch (error) {
      throw new InvalidArgumentError((error as Error).message);
    }
  };
}

function readTextFile(path: string): string {
  let content: Buffer;
  try {
    content = readFileSync(path);
  } catch (error) {
    const { code, errno = 0 } = error as NodeJS.ErrnoException;
    throw new Error(`Cannot read the file: ${getSystemErrorMap().get(errno)?.[1] ?? code}.`);
  }
  if (["fffe", "feff"].includes(content.toString("hex", 0, 2))) {
    throw new Error("The file is encoded as UTF-16, expected UTF-8.");
  }
  return content.toString();
}

export const readAnchorFile = createFileParser(parseAnchor);

export const readTokenFile = createFileParser((token): string => {
  if (!/^[!-~]{16,}$/.test(token)) {
    throw new Error("Expected a token of at least 16 ASCII characters, without spaces.");
  }
  registerSecret(token);
  return token;
});

export function parseListenAddress(text: string): ListenAddress {
  const [, ipv6Host, otherHost, port] = /^(?:\[(.+)\]|([^:]+)):(\d+)$/.exec(text) ?? [];
  const host = ipv6Host ?? otherHost;
  if (host !== undefined && Number(port) < 2 ** 16) return { host, port: Number(port) };
  throw new InvalidArgumentError("Expected HOST:PORT.");
}

export function createStateDirectoryOption(content: string): Option {
  return new Option(
    "--state-directory <DIRECTORY>",
    `where ${content} is stored (default: ~/.local/state/pelagic-ethereum)`,
  ).env("STATE_DIRECTORY");
}

export function getDefaultStateDirectory(): string {
  return join(homedir(), ".local", "state", "pelagic-ethereum");
}
