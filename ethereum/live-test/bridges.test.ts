import { execFile } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { createTemporaryDirectory } from "../../clients/test-support/helpers.ts";
import { listExamples, ROOT_DIRECTORY, runInNamespace } from "../test-support/examples.ts";

test("runs each example of docs/bridges.md as printed", async (context) => {
  const cwd = createTemporaryDirectory(context);
  writeFileSync(join(cwd, "package.json"), "{}");
  const [install = "false"] = listExamples("bridges.md", "sh");
  const npmOptions = { npm_config_prefer_offline: "true", npm_config_audit: "false" };
  const env = { ...process.env, ...npmOptions, PELAGIC_SOURCE: ROOT_DIRECTORY };
  await promisify(execFile)("bash", ["-euc", install], { cwd, env });
  await runInNamespace(new URL("guide/bridges.ts", import.meta.url), { PROJECT_DIRECTORY: cwd });
});
