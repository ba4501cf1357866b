import { type Command, InvalidArgumentError, Option } from "commander";
import type { TrustAnchor } from "pelagic-client";
import { type Address, type LocalAccount, parseGwei } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import type { Endpoint } from "../endpoint.ts";
import {
  createAnchorOption,
  createFileParser,
  createIntegerParser,
  createListenOption,
  createRelayUrlOption,
  createRpcTimeoutOption,
  createRpcUrlOption,
  createStallTimeoutOption,
  createStateDirectoryOption,
  MAX_DURATION_MS,
  parseContractAddress,
  parseHttpUrl,
  type RpcOptions,
  readAnchorFile,
  readTokenFile,
} from "../options.ts";
import { createRpcClient } from "../rpc.ts";
import { type Chain, Deployment } from "./deployment.ts";
import { deployGateways } from "./gateway-deployment.ts";
import { LightClient } from "./light-client.ts";
import type { MessageOptions } from "./messages/message-relayer.ts";
import { type RelayerOptions, runRelayer } from "./relayer.ts";
import { TransactionSender } from "./transaction-sender.ts";

interface DestinationOptions extends RpcOptions {
  readonly anchor: TrustAnchor;
  /** The account of the key in the file. */
  readonly privateKeyFile: LocalAccount;
  readonly maxFeeGwei: string;
  readonly maxPriorityFeeGwei?: string;
  readonly inclusionTimeoutMs: number;
}

interface GatewayOptions extends DestinationOptions {
  readonly sourceRpcUrl: Endpoint;
  readonly destinationAnchor?: TrustAnchor;
  readonly confirmations?: number;
}

type RelayerCommandOptions = DestinationOptions &
  RelayerOptions &
  Partial<MessageOptions> & { readonly lightClient?: Address };

export function addDeployCommand(program: Command): void {
  addDestinationOptions(program.command("deploy"))
    .description("deploy a PelagicLightClient, and print its address")
    .action(async (options: DestinationOptions) => {
      const deployment = new Deployment(connectChain(options.rpcUrl, options));
      console.log((await deployment.deployLightClient(options.anchor)).toLowerCase());
    });
  addDestinationOptions(program.command("deploy-gateways"))
    .description("deploy a PelagicGateway on each of two chains, and print the addresses as JSON")
    .addOption(createSourceUrlOption().makeOptionMandatory())
    .option(
      "--destination-anchor <FILE>",
      "the trust anchor of the chain of --rpc-url; with it, messages go both ways",
      readAnchorFile,
    )
    .option(
      "--confirmations <BLOCKS>",
      "on a chain without a finalized block, how many successors make a block final",
      createIntegerParser(0, 1_000_000),
    )
    .action(async (options: GatewayOptions) => {
      const addresses = await deployGateways(
        { ...connectChain(options.sourceRpcUrl, options), anchor: options.anchor },
        { ...connectChain(options.rpcUrl, options), anchor: options.destinationAnchor },
        options.confirmations,
      );
      console.log(JSON.stringify(addresses).toLowerCase());
    });
}

export function addRelayerCommand(program: Command): void {
  addMessageOptions(addDestinationOptions(program.command("relayer")))
    .description("keep a PelagicLightClient current, or deliver the messages of a PelagicGateway")
    .option("--light-client <ADDRESS>", "the light client to keep current", parseContractAddress)
    .addOption(createRelayUrlOption())
    .option(
      "--min-interval-ms <MS>",
      "the least time between two updates of the latest height, or two batches of messages",
      createIntegerParser(0, MAX_DURATION_MS),
      0,
    )
    .addOption(createStallTimeoutOption())
    .option(
      "--proof-token-file <FILE>",
      "the bearer token of proof requests; without it, they are refused",
      readTokenFile,
    )
    .addOption(createListenOption("127.0.0.1:7404"))
    .action(async (options: RelayerCommandOptions, command: Command) => {
      const { rpc, sender } = connectChain(options.rpcUrl, options);
      if (options.lightClient)
        return runRelayer(new LightClient(rpc, options.lightClient, sender), sender, options);
      if (!options.gateway || !options.sourceRpcUrl)
        command.error("error: expected --light-client, or --gateway and --source-rpc-url");
      // The other commands do not need the provider's libraries in memory.
      const { runMessageRelayer } = await import("./messages/message-relayer.ts");
      return runMessageRelayer(rpc, sender, options as MessageOptions);
    });
}

function createSourceUrlOption(): Option {
  return new Option("--source-rpc-url <URL>", "the JSON-RPC endpoint of the chain of --anchor")
    .env("SOURCE_RPC_URL")
    .argParser(parseHttpUrl);
}

function addMessageOptions(command: Command): Command {
  const options = [
    new Option("--gateway <ADDRESS>", "the gateway to deliver messages to")
      .argParser(parseContractAddress)
      .conflicts("proofTokenFile"),
    new Option("--sender <ADDRESS>", "deliver only this contract's messages; repeatable").argParser(
      (text, senders: Address[] = []) => [...senders, parseContractAddress(text)],
    ),
    new Option("--max-message-gas <GAS>", "skip a message that can take more, with its proof")
      .argParser(createIntegerParser(1, 2 ** 24))
      .default(2_000_000),
    new Option(
      "--daily-budget-percent <PERCENT>",
      "how much of the balance a day's messages may cost",
    )
      .argParser(createIntegerParser(1, 100))
      .default(20),
  ];
  for (const option of options) command.addOption(option.conflicts("lightClient"));
  return command
    .addOption(createStateDirectoryOption("the daily budget"))
    .addOption(createSourceUrlOption());
}

function addDestinationOptions(command: Command): Command {
  return command
    .addOption(createAnchorOption())
    .addOption(createRpcUrlOption("the JSON-RPC endpoint of the light client's chain"))
    .addOption(createRpcTimeoutOption())
    .requiredOption(
      "--private-key-file <FILE>",
      "the hex key of a funded account that nothing else uses",
      createFileParser(parsePrivateKey),
    )
    .option("--max-fee-gwei <GWEI>", "the highest fee per gas to offer", validateFee, "100")
    .option(
      "--max-priority-fee-gwei <GWEI>",
      "the highest priority fee per gas (default: 5, and up to 10 if the endpoint asks for more)",
      validateFee,
    )
    .option(
      "--inclusion-timeout-ms <MS>",
      "how long a transaction may be pending before it is replaced",
      createIntegerParser(1, MAX_DURATION_MS),
      60_000,
    );
}

function connectChain(url: Endpoint, options: DestinationOptions): Chain {
  const { maxFeeGwei, maxPriorityFeeGwei } = options;
  const rpc = createRpcClient(url, options.rpcTimeoutMs);
  const sender = new TransactionSender(rpc, {
    account: options.privateKeyFile,
    feeLimits: {
      maxFee: parseGwei(maxFeeGwei),
      maxPriorityFee: maxPriorityFeeGwei ? parseGwei(maxPriorityFeeGwei) : undefined,
    },
    inclusionTimeoutMs: options.inclusionTimeoutMs,
  });
  return { rpc, sender };
}

function parsePrivateKey(text: string): LocalAccount {
  try {
    return privateKeyToAccount(`0x${text.replace(/^0x/i, "")}`);
  } catch {
    // The library's message may quote the key.
    throw new Error("Expected a secp256k1 private key of 64 hex digits.");
  }
}

function validateFee(text: string): string {
  if (/^\d{1,9}(\.\d{1,9})?$/.test(text) && Number(text) > 0) return text;
  throw new InvalidArgumentError("Expected a positive decimal number.");
}
