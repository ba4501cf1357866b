/** Compiles the contracts with solc and runs them on the EthereumJS EVM. */
import { readdirSync, readFileSync } from "node:fs";
import { Common, Hardfork, Mainnet } from "@ethereumjs/common";
import { createEVM, type EVMResult } from "@ethereumjs/evm";
import { bytesToHex, createZeroAddress, hexToBytes } from "@ethereumjs/util";
import { Interface, type InterfaceAbi, type Result } from "ethers";
import type { PrefixedHex } from "pelagic-client";
import solc from "solc";

const GAS_LIMIT = 10_000_000n;

type ContractName = "PelagicVerifier" | "PelagicLightClient";

interface Artifact {
  readonly abi: InterfaceAbi;
  readonly evm: { bytecode: { object: string } };
}

export interface Contract {
  /** Runs one transaction. A revert throws an error whose message is the custom error's name. */
  callFunction(name: string, values?: readonly unknown[]): Promise<{ result: Result; gas: number }>;
}

const artifacts = compileContracts();

export async function deployContract(
  name: ContractName,
  constructorArguments: readonly unknown[],
  hardfork: Hardfork = Hardfork.Osaka,
): Promise<Contract> {
  const artifact = artifacts[`${name}.sol`]?.[name] as Artifact;
  const abi = new Interface(artifact.abi);
  const common = new Common({ chain: Mainnet, hardfork });
  const evm = await createEVM({ common });
  const runTransaction = async (data: string, to?: EVMResult["createdAddress"]) => {
    // As in a transaction, the precompiles start warm and storage starts cold.
    await evm.journal.cleanup();
    evm.stateManager.originalStorageCache.clear();
    for (const address of evm.precompiles.keys()) evm.journal.addAlwaysWarmAddress(address);
    const outcome = await evm.runCall({
      to,
      caller: createZeroAddress(),
      data: hexToBytes(data as PrefixedHex),
      gasLimit: GAS_LIMIT,
    });
    const { exceptionError, returnValue } = outcome.execResult;
    if (exceptionError) {
      throw new Error(
        returnValue.length ? abi.parseError(returnValue)?.name : exceptionError.error,
      );
    }
    return outcome;
  };
  const encodedArguments = abi.encodeDeploy(constructorArguments).slice(2);
  const deployment = await runTransaction(`0x${artifact.evm.bytecode.object}${encodedArguments}`);
  return {
    async callFunction(functionName, values = []) {
      const data = abi.encodeFunctionData(functionName, values);
      const { execResult } = await runTransaction(data, deployment.createdAddress);
      const result = abi.decodeFunctionResult(functionName, bytesToHex(execResult.returnValue));
      return { result, gas: Number(execResult.executionGasUsed) };
    },
  };
}

function compileContracts(): Record<string, Record<string, Artifact>> {
  const directory = new URL("../src/", import.meta.url);
  const sources = readdirSync(directory).map((name) => [
    name,
    { content: readFileSync(new URL(name, directory), "utf8") },
  ]);
  const input = {
    language: "Solidity",
    sources: Object.fromEntries(sources),
    settings: {
      evmVersion: "prague",
      viaIR: true,
      optimizer: { enabled: true, runs: 10_000 },
      outputSelection: { "*": { "*": ["abi", "evm.bytecode.object"] } },
    },
  };
  const output = JSON.parse(solc.compile(JSON.stringify(input)));
  const diagnostics: { formattedMessage: string }[] = output.errors ?? [];
  if (diagnostics.length > 0) {
    throw new Error(diagnostics.map(({ formattedMessage }) => formattedMessage).join("\n"));
  }
  return output.contracts;
}
