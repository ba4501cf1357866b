/** Compiles `src/` into `dist/`: a JSON artifact per contract, and a typed module of all. */
import { mkdirSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import solc from "solc";

const CONTRACT_NAMES = [
  "PelagicVerifier",
  "PelagicLightClient",
  "PelagicParticipation",
  "PelagicGateway",
  "CertificateBatch",
  "ExampleCommitteeSize",
  "ExampleStaking",
  "ExampleToken",
];
const SOURCE_DIRECTORY = new URL("src/", import.meta.url);
const OUTPUT_DIRECTORY = new URL("dist/", import.meta.url);

const sources = readdirSync(SOURCE_DIRECTORY).map((name) => [
  name,
  { content: readFileSync(new URL(name, SOURCE_DIRECTORY), "utf8") },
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
/** Also adds the library's file to `input`, which then reproduces the bytecode alone. */
function readImport(path: string): { contents: string } {
  const content = readFileSync(createRequire(import.meta.url).resolve(path), "utf8");
  input.sources[path] = { content };
  return { contents: content };
}

const output = JSON.parse(solc.compile(JSON.stringify(input), { import: readImport }));
const diagnostics: { formattedMessage: string }[] = output.errors ?? [];
if (diagnostics.length > 0) {
  throw new Error(diagnostics.map(({ formattedMessage }) => formattedMessage).join("\n"));
}

mkdirSync(OUTPUT_DIRECTORY, { recursive: true });
let [definitions, declarations] = ["", ""];
for (const name of CONTRACT_NAMES) {
  const { abi, evm } = output.contracts[`${name}.sol`][name];
  const artifact = JSON.stringify({ abi, bytecode: `0x${evm.bytecode.object}` }, null, 2);
  writeFileSync(new URL(`${name}.json`, OUTPUT_DIRECTORY), `${artifact}\n`);
  definitions += `export const ${name} = ${artifact};\n`;
  // JSON is also the syntax of its literal type, from which viem infers the types of calls.
  declarations += `export declare const ${name}: { abi: ${JSON.stringify(abi)}; bytecode: \`0x\${string}\` };\n`;
}
writeFileSync(new URL("index.js", OUTPUT_DIRECTORY), definitions);
writeFileSync(new URL("index.d.ts", OUTPUT_DIRECTORY), declarations);
writeFileSync(new URL("solc-input.json", OUTPUT_DIRECTORY), JSON.stringify(input));
