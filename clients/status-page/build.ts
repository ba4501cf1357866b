/**
 * Bundles the page's script into the assets that the Rust server embeds. The bundle is committed,
 * so that `cargo build` does not need npm. With `--check`, fails if the committed one is outdated.
 */
import { readFileSync, writeFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { buildSync } from "esbuild";

const BANNER = `/*! Generated from clients/status-page by \`npm run build\`; do not edit. MIT License. Includes
@noble/curves and @noble/hashes (c) 2022 Paul Miller, and eventsource-parser (c) Espen Hovlandsdal, all MIT. */`;

const outputFile = new URL("../../crates/pelagic-http/assets/status.js", import.meta.url);
const { outputFiles } = buildSync({
  entryPoints: [fileURLToPath(new URL("src/main.ts", import.meta.url))],
  bundle: true,
  minify: true,
  format: "esm",
  target: "es2022",
  banner: { js: BANNER },
  write: false,
});
const bundle = outputFiles.map(({ text }) => text).join("");

if (!process.argv.includes("--check")) {
  writeFileSync(outputFile, bundle);
} else if (readFileSync(outputFile, "utf8") !== bundle) {
  console.error(`${fileURLToPath(outputFile)} is outdated; run \`npm run build\` and commit it`);
  process.exitCode = 1;
}
