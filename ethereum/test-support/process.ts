/** Child processes that end with their test. */
import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { type Scope, waitUntil } from "../../clients/test-support/helpers.ts";

export class TestProcess {
  /** Standard output and standard error. */
  output = "";
  standardOutput = "";
  readonly #child: ChildProcess;
  readonly #closed: Promise<unknown[]>;

  constructor(scope: Scope, command: readonly string[], environment: NodeJS.ProcessEnv = {}) {
    const [file = "", ...commandArguments] = command;
    this.#child = spawn(file, commandArguments, { env: { ...process.env, ...environment } });
    this.#closed = once(this.#child, "close");
    for (const stream of [this.#child.stdout, this.#child.stderr]) {
      stream?.on("data", (chunk) => {
        this.output += chunk;
      });
    }
    this.#child.stdout?.on("data", (chunk) => {
      this.standardOutput += chunk;
    });
    scope.after(() => this.stopProcess());
  }

  get pid(): number | undefined {
    return this.#child.pid;
  }

  /** Returns the first capture group of `pattern`, once the output matches it. */
  waitForOutput(pattern: RegExp): Promise<string> {
    return waitUntil(`output ${pattern}`, () => {
      if (this.#child.exitCode !== null) throw new Error(`the process exited:\n${this.output}`);
      return pattern.exec(this.output)?.[1];
    });
  }

  async waitForExitCode(): Promise<unknown> {
    return (await this.#closed)[0];
  }

  stopProcess(signal: NodeJS.Signals = "SIGTERM"): Promise<unknown> {
    this.#child.kill(signal);
    return this.waitForExitCode();
  }
}
