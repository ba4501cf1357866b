import { setTimeout } from "node:timers/promises";
import { type Command, InvalidArgumentError, Option } from "commander";
import { TrustAnchor } from "pelagic-client";
import type { Address } from "viem";
import { Endpoint } from "../endpoint.ts";
import { CertifiedBlocks } from "../engine/certified-blocks.ts";
import { addEngineOptions, type EngineOptions, startEngineTask } from "../engine/command.ts";
import {
  createIntegerParser,
  createListenOption,
  createRpcTimeoutOption,
  createRpcUrlOption,
  type ListenAddress,
  parseContractAddress,
  parseHttpUrl,
  parseUrlWithoutUser,
  type RpcOptions,
  readTokenFile,
} from "../options.ts";
import { Problem } from "../problem.ts";
import { createRelayClient } from "../relayer/relay-client.ts";
import { createRpcClient } from "../rpc.ts";
import { Service } from "../service.ts";
import { BlockSubmitter } from "./block-submitter.ts";
import type { Exclusion } from "./candidates.ts";
import { Chain, type Confirmations } from "./chain.ts";
import { createTargetSizeReader } from "./committee-size.ts";
import { HeadFollower } from "./head-follower.ts";
import { RosterSubmitter } from "./roster-submitter.ts";
import { type RoundClock, RoundSchedule } from "./rounds.ts";
import { StakingContract } from "./staking.ts";
import { ValidatorClient } from "./validator-client.ts";

/** Between these limits, the periodic checks are half of the head's age apart, since an idle chain changes nothing. */
const [MIN_CHECK_INTERVAL_MS, MAX_CHECK_INTERVAL_MS] = [1000, 5000];

interface AdapterOptions extends RpcOptions, Partial<EngineOptions> {
  readonly rpcWebsocketUrl?: Endpoint;
  readonly confirmations: Confirmations;
  /** The file's content. */
  readonly chainTokenFile: string;
  readonly chainUrl: Endpoint;
  readonly clientUrl: Endpoint;
  readonly stakingContract?: Address;
  readonly sizeContract?: Address;
  readonly excludeRegistration?: readonly Exclusion[];
  readonly rosterDirectory?: string;
  readonly roundClock?: readonly RoundClock[];
  readonly pollIntervalMs: number;
  readonly listen: ListenAddress;
}

export function addAdapterCommand(program: Command): void {
  const command = program
    .command("adapter")
    .description("submit an EVM chain's blocks and rosters to one validator")
    .addOption(createRpcUrlOption("the JSON-RPC endpoint of your own chain node"))
    .addOption(
      new Option("--rpc-websocket-url <URL>", "where to subscribe to newHeads (default: --rpc-url)")
        .env("ETH_WEBSOCKET_URL")
        .argParser(parseWebSocketUrl),
    )
    .addOption(createRpcTimeoutOption())
    .requiredOption(
      "--confirmations <COUNT|safe|finalized>",
      "submit a block once it has this many descendants, or this tag",
      parseConfirmations,
    )
    .requiredOption("--chain-token-file <FILE>", "the validator's chain-token", readTokenFile)
    .addOption(createApiOption("chain", "http://127.0.0.1:7402", parseUrlWithoutUser))
    .addOption(createApiOption("client", "http://127.0.0.1:7401", parseHttpUrl))
    .option(
      "--staking-contract <ADDRESS>",
      "the source of rosters; without it, the members stay",
      parseContractAddress,
    )
    // It resizes the committee. It is off because the group key is only as strong as its smallest
    // committee. Set it once the validators have a `committee_size_range` (journal/design/resizing.md).
    .option(
      "--size-contract <ADDRESS>",
      "the source of the committee's target size; without it, the size stays",
      parseContractAddress,
    )
    .option(
      "--exclude-registration <ID@EPOCH>",
      "ignore a registration in the rosters from EPOCH on (repeatable)",
      appendExclusion,
    )
    .option(
      "--roster-directory <DIR>",
      "holds corrections: its file EPOCH.json replaces the roster of that epoch",
    )
    .option(
      "--round-clock <GENESIS_TIME_MS:ROUND_INTERVAL_MS[@HEIGHT]>",
      "derive rounds from block timestamps, from HEIGHT on (repeatable); without it, the round is the height",
      appendRoundClock,
    )
    .option(
      "--poll-interval-ms <MS>",
      "the least delay between polls for blocks, without newHeads",
      createIntegerParser(1, 60_000),
      50,
    )
    .addOption(createListenOption("127.0.0.1:7403"));
  addEngineOptions(command, false)
    .hook("preAction", checkEngineOptions)
    .hook("preAction", checkContractOptions)
    .action(runAdapter);
}

function checkContractOptions(command: Command): void {
  const { sizeContract, stakingContract } = command.opts<AdapterOptions>();
  if (sizeContract !== undefined && stakingContract === undefined)
    command.error("error: --size-contract requires --staking-contract");
}

function checkEngineOptions(command: Command): void {
  const { engineUrl, confirmations, jwtSecretFile } = command.opts<AdapterOptions>();
  if (engineUrl === undefined) {
    const isGiven = (name: string): boolean => command.getOptionValueSource(name) === "cli";
    if (["jwtSecretFile", "engineListen", "engineProxy"].some(isGiven))
      command.error("error: the other Engine API options require --engine-url");
  } else if (jwtSecretFile === undefined) {
    command.error("error: --engine-url requires --jwt-secret-file");
  } else if (confirmations === "finalized") {
    command.error(
      "error: with --engine-url, the finalized tag follows the certificates, so --confirmations cannot wait for it",
    );
  }
}

async function runAdapter(options: AdapterOptions): Promise<void> {
  const { chainUrl, clientUrl, chainTokenFile: token, stakingContract } = options;
  const rpc = createRpcClient(options.rpcUrl, options.rpcTimeoutMs);
  const chain = new Chain(rpc);
  const validator = new ValidatorClient({ chainUrl, clientUrl, token });
  const service = new Service("adapter");
  await service.startListening(options.listen);

  const heads = new HeadFollower(chain, options.pollIntervalMs, service.logger);
  const computeIntervalMs = (): number =>
    Math.min(Math.max(heads.getHeadAgeMs() / 2, MIN_CHECK_INTERVAL_MS), MAX_CHECK_INTERVAL_MS);
  const waitForCheck = (): Promise<void> => setTimeout(computeIntervalMs());

  const rounds = new RoundSchedule(options.roundClock ?? []);
  const blocks = new BlockSubmitter(chain, validator, options.confirmations, rounds);
  const chainGauge = service.createGauge("chain_height", "The highest confirmed height.");
  const finalGauge = service.createGauge("final_height", "The validator's final height.");
  void service.repeatTask(
    "blocks",
    () => blocks.waitForReconciliation(computeIntervalMs()),
    () =>
      blocks.submitMissingBlocks(({ chainHeight, finalHeight }) => {
        chainGauge.set(chainHeight);
        finalGauge.set(finalHeight);
      }),
  );
  void heads.followHeads(options.rpcWebsocketUrl ?? options.rpcUrl, (head) =>
    blocks.submitHead(head),
  );
  const subscriptionGauge = service.createGauge("subscribed", "1 while newHeads replaces polling.");
  void service.repeatTask("validator", waitForCheck, async () => {
    subscriptionGauge.set(Number(heads.hasSubscription()));
    const { state } = await validator.getStatus();
    if (["recovering", "genesis", "unresponsive", "stopping"].includes(state)) {
      throw new Problem(
        "validator_unavailable",
        `the validator's state is ${state}, so it does not vote`,
      );
    }
  });

  if (options.engineUrl) {
    const certificates = new CertifiedBlocks(async () =>
      createRelayClient(service, new TrustAnchor(await validator.getAnchor()), [clientUrl]),
    );
    await startEngineTask(service, certificates, options as EngineOptions);
  }

  const { rosterDirectory: correctionDirectory, excludeRegistration: exclusions = [] } = options;
  if (stakingContract === undefined && correctionDirectory === undefined) return;
  const createStaking = stakingContract && (() => new StakingContract(rpc, stakingContract));
  const readTargetSize = options.sizeContract && createTargetSizeReader(rpc, options.sizeContract);
  const sources = {
    chain,
    validator,
    createStaking,
    readTargetSize,
    correctionDirectory,
    exclusions,
  };
  startRosterTask(service, new RosterSubmitter(sources, service.logger), waitForCheck);
}

function startRosterTask(
  service: Service,
  rosters: RosterSubmitter,
  waitForCheck: () => Promise<void>,
): void {
  const epochGauge = service.createGauge("roster_epoch", "The epoch of the last accepted roster.");
  const deferredGauge = service.createGauge(
    "deferred_joiners",
    "The elected joiners that wait because they or members are absent.",
  );
  void service.repeatTask("rosters", waitForCheck, async () => {
    const status = await rosters.submitNextRoster();
    if (status === undefined) return;
    deferredGauge.set(status.deferredCount);
    if (status.withholdingCause) {
      const message = `the roster of epoch ${status.epoch} is not submitted while ${status.withholdingCause}`;
      service.logWarning({ code: "roster_withheld" }, message);
      return;
    }
    epochGauge.set(status.epoch);
    if (status.isOverridden) {
      service.logWarning(
        { code: "roster_overridden" },
        `the roster of epoch ${status.epoch} is the correction in --roster-directory`,
      );
    }
  });
}

function createApiOption(
  name: string,
  defaultUrl: string,
  parseUrl: (text: string) => Endpoint,
): Option {
  return new Option(`--${name}-url <URL>`, `the validator's ${name} API`)
    .argParser(parseUrl)
    .default(parseUrl(defaultUrl), defaultUrl);
}

function parseWebSocketUrl(text: string): Endpoint {
  if (/^(ws|http)s?:\/\//i.test(text) && URL.canParse(text)) return new Endpoint(text);
  throw new InvalidArgumentError("Expected a ws or wss URL.");
}

function parseConfirmations(text: string): Confirmations {
  if (text === "safe" || text === "finalized") return text;
  if (/^\d{1,9}$/.test(text)) return Number(text);
  throw new InvalidArgumentError("Expected a number of blocks, safe or finalized.");
}

function appendExclusion(text: string, exclusions: Exclusion[] = []): Exclusion[] {
  const match = /^(\d{1,15})@(\d{1,15})$/.exec(text);
  if (!match)
    throw new InvalidArgumentError("Expected a registration id and an epoch, as in 7@12.");
  return [...exclusions, { registrationId: Number(match[1]), firstEpoch: Number(match[2]) }];
}

function appendRoundClock(text: string, clocks: RoundClock[] = []): RoundClock[] {
  const match = /^(\d{1,15}):([1-9]\d{0,8})(?:@(\d{1,15}))?$/.exec(text);
  if (!match) {
    throw new InvalidArgumentError(
      "Expected a Unix time and a positive interval, in milliseconds, and optionally @HEIGHT.",
    );
  }
  const firstHeight = Number(match[3] ?? 0);
  if (clocks.some((clock) => clock.firstHeight >= firstHeight)) {
    throw new InvalidArgumentError("Expected a HEIGHT above that of the preceding clock.");
  }
  const [genesisTimeMs, roundIntervalMs] = [Number(match[1]), Number(match[2])];
  return [...clocks, { genesisTimeMs, roundIntervalMs, firstHeight }];
}
