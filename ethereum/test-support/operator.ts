/** One operator's validator and adapter, set up as the deployment guide describes. */
import { execFileSync } from "node:child_process";
import { copyFileSync, existsSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { PELAGIC_BINARY } from "../../clients/test-support/devnet.ts";
import { type Scope, waitUntil } from "../../clients/test-support/helpers.ts";
import { type PublicIdentity, ValidatorClient } from "../src/adapter/validator-client.ts";
import { Endpoint } from "../src/endpoint.ts";
import { FUNDED_ADDRESS } from "./anvil.ts";
import { TestProcess } from "./process.ts";
import {
  createRestrictedExecutable,
  formatOptions,
  type Options,
  ServiceProcess,
} from "./service.ts";

export function runPelagic(
  command: string,
  options: Options,
  otherArguments: string[] = [],
): string {
  const commandArguments = [command, ...formatOptions(options), ...otherArguments];
  return execFileSync(PELAGIC_BINARY, commandArguments, { encoding: "utf8", stdio: "pipe" });
}

/** Assembles a genesis file, and starts the validators of its `members`. */
export function startGenesis(members: readonly Operator[], options: Options): void {
  const genesis = runPelagic(
    "genesis",
    { "chain-id": "anvil", "round-interval-ms": 1000, "phase-window-ms": 3000, ...options },
    members.map((member) => member.getPath("public-identity.json")),
  );
  for (const member of members) {
    writeFileSync(member.getPath("genesis.json"), genesis);
    member.startValidator();
  }
}

export class Operator {
  identity: PublicIdentity;
  readonly client: ValidatorClient;
  /** Further lines of `node.toml`. */
  readonly settings: string[] = [];
  validator: TestProcess | undefined;
  adapter: ServiceProcess | undefined;
  readonly #scope: Scope;
  readonly #directory: string;
  readonly #port: number;

  /** It uses `port` and the next two. Its first identity is a founder's. */
  constructor(scope: Scope, directory: string, port: number) {
    [this.#scope, this.#directory, this.#port] = [scope, directory, port];
    this.identity = JSON.parse(
      runPelagic("keygen", { directory, address: this.#getAddress(0), staker: FUNDED_ADDRESS }),
    );
    mkdirSync(this.getPath("rosters"));
    this.client = new ValidatorClient({
      clientUrl: new Endpoint(`http://${this.#getAddress(1)}`),
      chainUrl: new Endpoint(`http://${this.#getAddress(2)}`),
      token: readFileSync(this.getPath("chain-token"), "utf8").trim(),
    });
  }

  /** Signs a new identity for the same keys. */
  renewIdentity(options: Options = {}): void {
    const output = runPelagic("keygen", { directory: this.#directory, ...options }, [
      "--reuse-keys",
    ]);
    this.identity = JSON.parse(output);
  }

  /** Installs the genesis file of `member`, and signs an identity that names it. */
  bindIdentity(member: Operator): void {
    copyFileSync(member.getPath("genesis.json"), this.getPath("genesis.json"));
    this.renewIdentity();
  }

  writeCorrection(epoch: number, members: readonly PublicIdentity[]): void {
    writeFileSync(this.getPath(`rosters/${epoch}.json`), JSON.stringify({ members }));
  }

  getPath(name: string): string {
    return join(this.#directory, name);
  }

  /** Copies the genesis file and the anchor of `member`, once its genesis ceremony has finished. */
  async installNetworkFiles(member: Operator): Promise<void> {
    await member.waitForValidator("the anchor", async () =>
      existsSync(member.getPath("anchor.json")),
    );
    for (const name of ["genesis.json", "anchor.json"])
      copyFileSync(member.getPath(name), this.getPath(name));
  }

  startValidator(seeds: readonly Operator[] = []): void {
    const config = [
      ...["peer", "client", "chain"].map(
        (name, index) => `${name}_listen = "${this.#getAddress(index)}"`,
      ),
      `seeds = ${JSON.stringify(seeds.map(({ identity }) => identity.address))}`,
      ...this.settings,
    ];
    const file = this.getPath("node.toml");
    writeFileSync(file, config.join("\n"));
    this.validator = new TestProcess(this.#scope, [PELAGIC_BINARY, "node", "--config", file]);
  }

  /** Kills the running adapter, if there is one, and starts one that cannot read the keys. */
  async restartAdapter(options: Options): Promise<ServiceProcess> {
    await this.adapter?.stopProcess("SIGKILL");
    const tokenFile = this.getPath("chain-token");
    const allOptions = {
      "client-url": `http://${this.#getAddress(1)}`,
      "chain-url": `http://${this.#getAddress(2)}`,
      "chain-token-file": tokenFile,
      ...(options["staking-contract"] && { "roster-directory": this.getPath("rosters") }),
      ...options,
    };
    const executable = createRestrictedExecutable(
      tokenFile,
      this.getPath("rosters"),
      ...[options["jwt-secret-file"] ?? []].flat().map(String),
    );
    this.adapter = new ServiceProcess(this.#scope, "adapter", allOptions, { executable });
    return this.adapter;
  }

  #getAddress(portOffset: number): string {
    return `127.0.0.1:${this.#port + portOffset}`;
  }

  /** Polls the validator through failed requests. A timeout's error has the end of both logs. */
  async waitForValidator(
    description: string,
    isSatisfied: (client: ValidatorClient) => Promise<boolean>,
  ): Promise<void> {
    await waitUntil(description, () => isSatisfied(this.client).catch(() => false)).catch(
      (cause) => {
        const logs = [this.validator, this.adapter].map((child) => child?.output.slice(-4000));
        throw new Error(logs.join("\n"), { cause });
      },
    );
  }
}
