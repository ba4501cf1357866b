/** Runs the `pelagic` binary that `PELAGIC_BINARY` names. */
import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { fetchResponse } from "pelagic-client/node";
import { waitUntil } from "./helpers.ts";
import type { TlsFiles } from "./https-proxy.ts";
import { findFreePorts, PORT_COUNT } from "./ports.ts";

if (!process.env.PELAGIC_BINARY) throw new Error("set PELAGIC_BINARY to the path of `pelagic`");
export const PELAGIC_BINARY = resolve(process.env.PELAGIC_BINARY);

export interface DevnetNode {
  readonly pid: number;
  readonly client_url: string;
  readonly chain_url: string;
  readonly chain_token: string;
}

export class Devnet {
  readonly directory = mkdtempSync(join(tmpdir(), "pelagic-devnet-"));
  readonly anchorFile = join(this.directory, "anchor.json");
  readonly #processes: ChildProcess[] = [];
  #basePort = 0;
  #output = "";

  /** Starts the validators, and resolves once the genesis ceremony has produced the anchor. */
  async start(options: readonly string[]): Promise<void> {
    this.#basePort = await findFreePorts();
    const location = ["--directory", this.directory, "--base-port", String(this.#basePort)];
    const supervisor = this.#spawnProcess(["devnet", ...location, ...options]);
    await waitUntil("anchor.json", () => {
      if (supervisor.exitCode !== null) throw new Error(`devnet exited:\n${this.#output}`);
      return existsSync(this.anchorFile);
    });
  }

  /** Starts a relay of `nodes`, and returns its URL once it is ready. */
  async startRelay(
    nodes: readonly DevnetNode[] = this.listNodes(),
    tls?: TlsFiles,
  ): Promise<string> {
    const port = this.#basePort + PORT_COUNT - this.#processes.length;
    const address = `127.0.0.1:${port}`;
    const upstreams = nodes.flatMap((node) => ["--upstream", node.client_url]);
    const storage = ["--data-directory", join(this.directory, `relay-${port}`)];
    this.#spawnProcess([
      "relay",
      "--anchor",
      this.anchorFile,
      "--listen",
      address,
      ...storage,
      ...upstreams,
      ...(tls ? ["--tls-certificate", tls.certificateFile, "--tls-key", tls.keyFile] : []),
    ]);
    const url = `${tls ? "https" : "http"}://${address}`;
    await waitUntil("the relay", () =>
      fetchResponse(`${url}/readyz`).then(
        (response) => response.text().then(() => response.ok),
        () => false,
      ),
    );
    return url;
  }

  listNodes(): DevnetNode[] {
    return this.readManifest().nodes;
  }

  readManifest(): { nodes: DevnetNode[]; genesis_time_ms: number; round_interval_ms: number } {
    return JSON.parse(readFileSync(join(this.directory, "devnet.json"), "utf8"));
  }

  async stop(): Promise<void> {
    for (const child of this.#processes) {
      if (child.kill("SIGINT")) await once(child, "exit");
    }
    rmSync(this.directory, { recursive: true, force: true });
  }

  #spawnProcess(commandArguments: readonly string[]): ChildProcess {
    const child = spawn(PELAGIC_BINARY, commandArguments, { stdio: ["ignore", "pipe", "pipe"] });
    for (const stream of [child.stdout, child.stderr]) {
      stream.on("data", (chunk) => {
        this.#output = (this.#output + chunk).slice(-4000);
      });
    }
    this.#processes.push(child);
    return child;
  }
}
