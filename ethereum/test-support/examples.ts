/** Reads and runs the examples of the documentation. */
import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const ROOT_DIRECTORY = fileURLToPath(new URL("../..", import.meta.url));

/** Returns the code blocks of `language` in the page `name` of docs/. */
export function listExamples(name: string, language: string): string[] {
  const page = readFileSync(join(ROOT_DIRECTORY, "docs", name), "utf8");
  const pattern = new RegExp(`\`\`\`${language}\n(.*?)\`\`\``, "gs");
  return Array.from(page.matchAll(pattern), (match) => `${match[1]}`);
}

/** Runs the tests of `file`, which may use default ports. Every process ends with them. */
export async function runInNamespace(file: URL, variables: NodeJS.ProcessEnv = {}): Promise<void> {
  const namespaces = ["--map-root-user", "--net", "--pid", "--fork", "--kill-child"];
  const shell = ["sh", "-c", 'ip link set lo up && exec "$@" >&2', "sh"];
  const command = [
    process.execPath,
    "--import",
    "tsx",
    "--test-reporter=spec",
    fileURLToPath(file),
  ];
  const env = { ...process.env, ...variables, NODE_TEST_CONTEXT: undefined };
  await promisify(execFile)("unshare", [...namespaces, ...shell, ...command], { env });
}
