/** The Engine API options of `adapter`, and the `follow` command, which has only that job. */
import { createHmac } from "node:crypto";
import { join } from "node:path";
import { type Command, Option } from "commander";
import type { TrustAnchor } from "pelagic-client";
import type { Endpoint } from "../endpoint.ts";
import {
  createAnchorOption,
  createFileParser,
  createListenOption,
  createRelayUrlOption,
  createStallTimeoutOption,
  createStateDirectoryOption,
  getDefaultStateDirectory,
  type ListenAddress,
  parseListenAddress,
  parseUrlWithoutUser,
} from "../options.ts";
import { Problem } from "../problem.ts";
import { registerSecret } from "../redaction.ts";
import { createRelayClient } from "../relayer/relay-client.ts";
import { Service } from "../service.ts";
import { CertifiedBlocks } from "./certified-blocks.ts";
import { EngineClient } from "./engine-client.ts";
import { Finalizer } from "./finalizer.ts";
import { EngineProxy } from "./proxy.ts";
import { UpdateFile } from "./update-file.ts";

const DEFAULT_PROXY_ADDRESS = "127.0.0.1:7405";
/** For each certified height that the node has not finalized, the next attempt waits this much longer. */
const RETRY_DELAY_PER_HEIGHT_MS = 25;
const MAX_RETRY_DELAY_MS = 1000;
/** How often the tag is read without a new certificate. A node can lose it at a restart. */
const CHECK_INTERVAL_MS = 5000;

export interface EngineOptions {
  readonly engineUrl: Endpoint;
  /** The file's content. */
  readonly jwtSecretFile: Uint8Array;
  readonly engineListen: ListenAddress;
  readonly engineProxy: boolean;
  readonly stateDirectory?: string;
}

interface FollowOptions extends EngineOptions {
  readonly anchor: TrustAnchor;
  readonly url: readonly Endpoint[];
  readonly stallTimeoutMs: number;
  readonly listen: ListenAddress;
}

export function addEngineOptions(command: Command, isMandatory: boolean): Command {
  return command
    .addOption(
      // It is off in the adapter because the consensus client must then connect through this process.
      // Set it if applications read the `finalized` tag (journal/design/engine-api.md).
      new Option(
        "--engine-url <URL>",
        "the chain node's Engine API, whose finalized tag then follows the certificates",
      )
        .argParser(parseUrlWithoutUser)
        .makeOptionMandatory(isMandatory),
    )
    .addOption(
      new Option("--jwt-secret-file <FILE>", "the hex secret of the Engine API")
        .argParser(createFileParser(parseJwtSecret))
        .makeOptionMandatory(isMandatory),
    )
    .addOption(
      new Option("--engine-listen <HOST:PORT>", "where the consensus client reaches the Engine API")
        .argParser(parseListenAddress)
        .default(parseListenAddress(DEFAULT_PROXY_ADDRESS), DEFAULT_PROXY_ADDRESS),
    )
    .addOption(
      // It keeps block production independent of this process. It is off because an update can then
      // undo a concurrent one of the consensus client. Use it if nothing else calls the Engine API,
      // or the node ignores an older head (journal/design/engine-api.md).
      new Option(
        "--no-engine-proxy",
        "update the node directly, which can undo a concurrent change of its head",
      ).conflicts("engineListen"),
    )
    .addOption(createStateDirectoryOption("an unanswered Engine API update"));
}

export function addFollowCommand(program: Command): void {
  const command = program
    .command("follow")
    .description("make any chain node's finalized tag follow the certificates")
    .addOption(createAnchorOption())
    .addOption(createRelayUrlOption());
  addEngineOptions(command, true)
    .addOption(createStallTimeoutOption())
    .addOption(createListenOption("127.0.0.1:7406"))
    .action(runFollower);
}

async function runFollower(options: FollowOptions): Promise<void> {
  const service = new Service("follower");
  await service.startListening(options.listen);
  const certificates = new CertifiedBlocks(async () =>
    createRelayClient(service, options.anchor, options.url),
  );
  void service.repeatTask("certificates", MAX_RETRY_DELAY_MS, async () =>
    certificates.checkProgress(options.stallTimeoutMs),
  );
  await startEngineTask(service, certificates, options);
}

export async function startEngineTask(
  service: Service,
  certificates: CertifiedBlocks,
  options: EngineOptions,
): Promise<void> {
  const { engineUrl, jwtSecretFile: secret, engineListen, engineProxy: hasProxy } = options;
  // Without the proxy, no update waits for another.
  const updateFile = hasProxy ? createUpdateFile(service, options) : undefined;
  const engine = new EngineClient(engineUrl, secret, updateFile);
  const finalizer = new Finalizer(engine, certificates, hasProxy);
  if (hasProxy) service.setStopTask(() => finalizer.stopUpdates());
  const certifiedGauge = service.createGauge("certified_height", "The highest verified height.");
  const finalizedGauge = service.createGauge(
    "finalized_height",
    "The chain node's finalized height.",
  );
  let [certifiedHeight, delayMs] = [-1, 0];
  const waitForStep = (): Promise<void> => certificates.waitForSuccessor(certifiedHeight, delayMs);
  void service.repeatTask("engine", waitForStep, async () => {
    [certifiedHeight, delayMs] = [
      certificates.getNewest()?.height ?? -1,
      RETRY_DELAY_PER_HEIGHT_MS,
    ];
    certifiedGauge.set(Math.max(certifiedHeight, 0));
    await certificates.ensureFollowing();
    const { finalizedHeight, isInterrupted } = await finalizer
      .advanceFinality()
      .catch(throwEngineProblem);
    finalizedGauge.set(Math.max(finalizedHeight, 0));
    const lag = certifiedHeight - finalizedHeight;
    if (isInterrupted) delayMs = 0;
    else if (lag > 0) delayMs = Math.min(lag * RETRY_DELAY_PER_HEIGHT_MS, MAX_RETRY_DELAY_MS);
    else delayMs = CHECK_INTERVAL_MS;
  });
  if (hasProxy) await new EngineProxy(engine, finalizer, service).startListening(engineListen);
}

/** The processes of several nodes can share a directory, and those nodes a secret or an origin. */
function createUpdateFile(service: Service, options: EngineOptions): UpdateFile {
  const { engineUrl, jwtSecretFile: secret, stateDirectory } = options;
  const nodeId = createHmac("sha256", secret).update(engineUrl.origin).digest("hex").slice(0, 16);
  return new UpdateFile(
    () => join(stateDirectory ?? getDefaultStateDirectory(), `engine-update-${nodeId}.json`),
    (message) => service.logWarning({ option: "state-directory" }, message),
  );
}

/** Tells a failure at `--engine-url` from one at `--rpc-url`. */
function throwEngineProblem(error: unknown): never {
  const problem = Problem.fromError(error);
  throw problem.code === "rpc_failed" ? new Problem("engine_failed", problem.message) : problem;
}

function parseJwtSecret(text: string): Uint8Array {
  const digits = /^(?:0x)?([0-9a-f]{64})$/i.exec(text)?.[1];
  if (digits === undefined) throw new Error("Expected a secret of 64 hex digits.");
  registerSecret(digits);
  return Buffer.from(digits, "hex");
}
