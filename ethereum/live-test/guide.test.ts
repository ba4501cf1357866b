import { execFile } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const EXAMPLES_FILE = fileURLToPath(new URL("guide/integration.ts", import.meta.url));

test("runs each example of docs/integration.md as printed", async () => {
  // The examples name default ports. The PID namespace ends every process with the test.
  const namespaces = ["--map-root-user", "--net", "--pid", "--fork", "--kill-child"];
  const shell = ["sh", "-c", 'ip link set lo up && exec "$@" >&2', "sh"];
  const command = [process.execPath, "--import", "tsx", "--test-reporter=spec", EXAMPLES_FILE];
  const env = { ...process.env, NODE_TEST_CONTEXT: undefined };
  await promisify(execFile)("unshare", [...namespaces, ...shell, ...command], { env });
});
