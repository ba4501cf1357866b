#!/usr/bin/env node
import { Command } from "commander";
import { addAdapterCommand } from "./adapter/command.ts";
import { addFollowCommand } from "./engine/command.ts";
import { describeError } from "./problem.ts";
import { addProxyCommand } from "./proxy/command.ts";
import { redactUsageError } from "./redaction.ts";
import { addDeployCommand, addRelayerCommand } from "./relayer/commands.ts";
import { STOP_SIGNALS } from "./service.ts";

const program = new Command("pelagic-ethereum")
  .description("Connects Pelagic to EVM chains")
  .configureOutput({ outputError: (message, write) => write(redactUsageError(message)) })
  .exitOverride(({ exitCode }) => process.exit(exitCode === 0 ? 0 : 2));
addAdapterCommand(program);
addFollowCommand(program);
addDeployCommand(program);
addRelayerCommand(program);
addProxyCommand(program);

// The kernel discards a signal that the first process of a container does not handle.
for (const signal of STOP_SIGNALS) process.on(signal, () => process.exit(1));
try {
  await program.parseAsync();
} catch (error) {
  console.error(`error: ${describeError(error)}`);
  process.exit(1);
}
