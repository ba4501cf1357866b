/** Runs the `pelagic-ethereum` command. */
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import {
  createTemporaryDirectory,
  type Scope,
  waitUntil,
} from "../../clients/test-support/helpers.ts";
import { TestProcess } from "./process.ts";

export const MAIN_FILE = fileURLToPath(new URL("../dist/main.js", import.meta.url));

export type Options = Record<string, string | number | readonly string[]>;

export function formatOptions(options: Options): string[] {
  return Object.entries(options).flatMap(([name, values]) =>
    [values].flat().map((value) => `--${name}=${value}`),
  );
}

/** Writes `content` as Windows editors do, with a byte order mark and CRLF. */
export function writeTemporaryFile(scope: Scope, content: string): string {
  const file = join(createTemporaryDirectory(scope), "file");
  writeFileSync(file, `\ufeff${content}\r\n`);
  return file;
}

/** Returns a command that can read only the repository and `readablePaths`, and can write or run nothing. */
export function createRestrictedExecutable(...readablePaths: string[]): string[] {
  // Node.js 22.13 renamed the flag.
  const flag = ["--permission", "--experimental-permission"].find((name) =>
    process.allowedNodeEnvironmentFlags.has(name),
  );
  const paths = [fileURLToPath(new URL("../../*", import.meta.url)), ...readablePaths];
  const permissions = formatOptions({ "allow-fs-read": paths });
  return [process.execPath, flag as string, "--no-warnings", ...permissions, MAIN_FILE];
}

export interface Installation {
  readonly executable?: readonly string[];
  readonly environment?: NodeJS.ProcessEnv;
}

export class ServiceProcess extends TestProcess {
  constructor(scope: Scope, command: string, options: Options, installation: Installation = {}) {
    const { executable = [process.execPath, MAIN_FILE], environment } = installation;
    const defaults: Options = command.startsWith("deploy") ? {} : { listen: "127.0.0.1:0" };
    super(
      scope,
      [...executable, command, ...formatOptions({ ...defaults, ...options })],
      environment,
    );
  }

  async sendRequest(path: string, init?: RequestInit): Promise<Response> {
    const port = await this.waitForOutput(/"port":(\d+),"msg":"listening"/);
    return fetch(`http://127.0.0.1:${port}${path}`, init);
  }

  async getMetrics(): Promise<string> {
    return (await this.sendRequest("/metrics")).text();
  }

  /** Returns the problem's message. */
  waitForProblem(expectedCode: string): Promise<string> {
    return this.#waitForReadiness(
      expectedCode,
      (problems) => problems.find(({ code }) => code === expectedCode)?.message,
    );
  }

  async waitUntilReady(): Promise<void> {
    await this.#waitForReadiness("readiness", (_problems, status) => status === 200);
  }

  #waitForReadiness<Value>(
    description: string,
    getValue: (problems: { code: string; message: string }[], status: number) => Value,
  ): Promise<NonNullable<Value>> {
    return waitUntil<Value>(description, async () => {
      const response = await this.sendRequest("/readyz");
      return getValue((await response.json()).problems, response.status);
    }).catch((cause) => Promise.reject(new Error(this.output, { cause })));
  }
}
