/** Compiles the tests' contracts. */
import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import solc from "solc";
import type { Abi, Hex } from "viem";

/** `content` is the source. Default: the file of that `name` in this directory. */
export function compileContract(
  name: string,
  evmVersion: string,
  content = readFileSync(new URL(`${name}.sol`, import.meta.url), "utf8"),
): { abi: Abi; bytecode: Hex } {
  const input = {
    language: "Solidity",
    sources: { [name]: { content } },
    settings: {
      evmVersion,
      outputSelection: { [name]: { [name]: ["abi", "evm.bytecode.object"] } },
    },
  };
  const readImport = (path: string) => ({
    contents: readFileSync(createRequire(import.meta.url).resolve(path), "utf8"),
  });
  const { contracts, errors } = JSON.parse(
    solc.compile(JSON.stringify(input), { import: readImport }),
  );
  const contract = contracts?.[name]?.[name];
  if (!contract) throw new Error(JSON.stringify(errors));
  return { abi: contract.abi, bytecode: `0x${contract.evm.bytecode.object}` };
}
