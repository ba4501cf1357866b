import { type Command, InvalidArgumentError } from "commander";
import { encodeConstructorArguments, type TrustAnchor } from "pelagic-client";
import { PelagicLightClient } from "pelagic-contracts";
import {
  type Address,
  encodeDeployData,
  type LocalAccount,
  type PublicClient,
  parseGwei,
} from "viem";
import { privateKeyToAccount } from "viem/accounts";
import {
  createAnchorOption,
  createFileParser,
  createIntegerParser,
  createListenOption,
  createRelayUrlOption,
  createRpcTimeoutOption,
  createRpcUrlOption,
  createStallTimeoutOption,
  MAX_DURATION_MS,
  parseContractAddress,
  type RpcOptions,
  readTokenFile,
} from "../options.ts";
import { createRpcClient } from "../rpc.ts";
import { deployContract } from "./deployment.ts";
import { LightClient } from "./light-client.ts";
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

export function addDeployCommand(program: Command): void {
  addDestinationOptions(program.command("deploy"))
    .description("deploy a PelagicLightClient, and print its address")
    .action(async (options: DestinationOptions) => {
      const args = encodeConstructorArguments(options.anchor);
      const data = encodeDeployData({ ...PelagicLightClient, args });
      const rpc = createRpcClient(options.rpcUrl, options.rpcTimeoutMs);
      console.log((await deployContract(rpc, createSender(rpc, options), data)).toLowerCase());
    });
}

export function addRelayerCommand(program: Command): void {
  addDestinationOptions(program.command("relayer"))
    .description("keep a PelagicLightClient current, and prove older heights on request")
    .requiredOption("--light-client <ADDRESS>", "the contract's address", parseContractAddress)
    .addOption(createRelayUrlOption())
    .option(
      "--min-interval-ms <MS>",
      "the least time between two updates of the latest height",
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
    .action((options: DestinationOptions & RelayerOptions & { lightClient: Address }) => {
      const rpc = createRpcClient(options.rpcUrl, options.rpcTimeoutMs);
      const sender = createSender(rpc, options);
      return runRelayer(new LightClient(rpc, options.lightClient, sender), sender, options);
    });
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
      "the highest priority fee per gas (default: 5, or twice the endpoint's suggestion if higher)",
      validateFee,
    )
    .option(
      "--inclusion-timeout-ms <MS>",
      "how long a transaction may be pending before it is replaced",
      createIntegerParser(1, MAX_DURATION_MS),
      60_000,
    );
}

function createSender(rpc: PublicClient, options: DestinationOptions): TransactionSender {
  const { maxFeeGwei, maxPriorityFeeGwei } = options;
  return new TransactionSender(rpc, {
    account: options.privateKeyFile,
    feeLimits: {
      maxFee: parseGwei(maxFeeGwei),
      maxPriorityFee: maxPriorityFeeGwei ? parseGwei(maxPriorityFeeGwei) : undefined,
    },
    inclusionTimeoutMs: options.inclusionTimeoutMs,
  });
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
