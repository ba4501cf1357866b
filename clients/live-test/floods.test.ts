/** Both clients and a relay follow one healthy endpoint among flooding ones, within a cap on memory. */
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { PELAGIC_BINARY } from "../test-support/devnet.ts";
import { startFloodServers } from "../test-support/flood-server.ts";
import { createScope, createTemporaryDirectory, waitUntil } from "../test-support/helpers.ts";
import { MockStream } from "../test-support/mock-stream.ts";
import { findFreePorts } from "../test-support/ports.ts";
import { TestChain } from "../test-support/test-chain.ts";

const WATCH_SOURCE = `
import { readFileSync } from "node:fs";
import { PelagicClient } from "pelagic-client";
const [anchorFile, ...endpoints] = process.argv.slice(1);
const client = new PelagicClient({ anchor: readFileSync(anchorFile, "utf8"), endpoints });
for await (const { encoded } of client.watch({ from: 1 })) console.log(encoded);`;

const chain = new TestChain();

for (const [program, maxSizeMib] of [
  ["pelagic watch", 100],
  ["relay", 120],
  ["TypeScript", 250],
] as const) {
  test(`${program} follows a healthy endpoint beside floods, in ${maxSizeMib} MiB`, async (context) => {
    const scope = createScope(context);
    const [floods, healthy] = [
      await startFloodServers(scope, maxSizeMib << 20),
      await MockStream.start(scope, chain, 1),
    ];
    const urls = [...floods, healthy].map(({ url }) => url);
    const directory = createTemporaryDirectory(scope);
    const anchorFile = join(directory, "anchor.json");
    writeFileSync(anchorFile, JSON.stringify(chain.anchor));
    const address = `127.0.0.1:${await findFreePorts()}`;
    const [command = "", ...commandArguments] = {
      "pelagic watch": [
        PELAGIC_BINARY,
        "watch",
        "--from=1",
        "--format=hex",
        `--anchor=${anchorFile}`,
        `--high-water-mark=${directory}/mark`,
        ...urls.map((url) => `--url=${url}`),
      ],
      relay: [
        PELAGIC_BINARY,
        "relay",
        `--listen=${address}`,
        `--anchor=${anchorFile}`,
        `--data-directory=${directory}/relay`,
        `--upstream=${urls}`,
      ],
      TypeScript: [
        process.execPath,
        "--input-type=module",
        "--eval",
        WATCH_SOURCE,
        anchorFile,
        ...urls,
      ],
    }[program];
    const child = spawn(command, commandArguments, { stdio: ["ignore", "pipe", "ignore"] });
    scope.after(() => child.kill("SIGKILL") && once(child, "exit"));
    let output = "";
    child.stdout.on("data", (text) => (output += text));
    const hasHeight = async (height: number): Promise<boolean> => {
      const peakSizeKib = Number(
        /VmHWM:\s*(\d+)/.exec(readFileSync(`/proc/${child.pid}/status`, "utf8"))?.[1],
      );
      assert.ok(peakSizeKib < maxSizeMib * 1024, `a peak of ${peakSizeKib} KiB`);
      if (program === "relay")
        output = await fetch(`http://${address}/v1/certificates/${height}`).then(
          (response) => response.text(),
          () => "",
        );
      return output.includes(chain.getEncoded(height));
    };
    let height = 1;
    await waitUntil("the end of every flood", async () => {
      if (!(await hasHeight(height))) return false;
      healthy.publishHeight(++height);
      return floods.every((flood) => flood.hasEnded());
    });
    await waitUntil(`height ${height}`, () => hasHeight(height));
    context.diagnostic(
      `${/VmHWM.*/.exec(readFileSync(`/proc/${child.pid}/status`, "utf8"))} at height ${height}`,
    );
  });
}
