/** Runs the packaged contracts on the EthereumJS EVM. */
import { Common, Hardfork, Mainnet } from "@ethereumjs/common";
import { createEVM, type EVMResult } from "@ethereumjs/evm";
import { bytesToHex, createZeroAddress, hexToBytes } from "@ethereumjs/util";
import { Interface, type Result } from "ethers";
import type { PrefixedHex } from "pelagic-client";
import * as artifacts from "pelagic-contracts";

const GAS_LIMIT = 10_000_000n;

export interface Contract {
  /** Runs one transaction. A revert throws an error whose message is the custom error's name. */
  callFunction(
    name: string,
    values?: readonly unknown[],
  ): Promise<{ result: Result; gas: number; transactionGas: number }>;
}

export async function deployContract(
  name: keyof typeof artifacts,
  constructorArguments: readonly unknown[],
  hardfork: Hardfork = Hardfork.Osaka,
): Promise<Contract> {
  const { [name]: artifact } = artifacts;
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
  const deployment = await runTransaction(artifact.bytecode + encodedArguments);
  return {
    async callFunction(functionName, values = []) {
      const data = abi.encodeFunctionData(functionName, values);
      const { execResult } = await runTransaction(data, deployment.createdAddress);
      const result = abi.decodeFunctionResult(functionName, bytesToHex(execResult.returnValue));
      const gas = Number(execResult.executionGasUsed);
      const bytes = hexToBytes(data as PrefixedHex);
      const intrinsicGas = bytes.reduce((sum, byte) => sum + (byte === 0 ? 4 : 16), 21_000);
      return { result, gas, transactionGas: gas + intrinsicGas };
    },
  };
}
