import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { Devnet } from "../test-support/devnet.ts";
import { listIntegers } from "../test-support/test-chain.ts";

const EXAMPLE_FILE = fileURLToPath(new URL("../../examples/chain-node/main.ts", import.meta.url));

test("drives a devnet through forks and an epoch with the example, then resumes", async (context) => {
  const devnet = new Devnet();
  context.after(() => devnet.stop());
  await devnet.start(
    "--no-chain --validators 4 --round-interval-ms 250 --epoch-length 40".split(" "),
  );
  const runExample = async (heightCount: number): Promise<string> => {
    const command = ["--import", "tsx", EXAMPLE_FILE, devnet.directory, String(heightCount)];
    return (await promisify(execFile)(process.execPath, command, { timeout: 120_000 })).stdout;
  };
  const parseHeights = (output: string): number[] =>
    [...output.matchAll(/^final height (\d+)/gm)].map((match) => Number(match[1]));

  const output = await runExample(45);
  assert.deepEqual(parseHeights(output), listIntegers(1, 45));
  assert.match(output, /submitted the roster of epoch 1/);
  const resumedHeights = parseHeights(await runExample(5));
  assert.ok((resumedHeights[0] ?? 0) > 45);
  assert.deepEqual(resumedHeights, listIntegers(resumedHeights[0] ?? 0, 5));
});
