/** Runs the Grafana dashboard's queries against a Prometheus that scrapes every kind of service. */
import assert from "node:assert/strict";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { PELAGIC_BINARY } from "../../clients/test-support/devnet.ts";
import {
  createFileScope,
  createTemporaryDirectory,
  waitUntil,
} from "../../clients/test-support/helpers.ts";
import { findFreePorts } from "../../clients/test-support/ports.ts";
import { FUNDED_KEY, startAnvil } from "../test-support/anvil.ts";
import { Operator, runPelagic } from "../test-support/operator.ts";
import { TestProcess } from "../test-support/process.ts";
import { formatOptions, ServiceProcess, writeTemporaryFile } from "../test-support/service.ts";

const DASHBOARD_FILE = new URL("../../deploy/grafana/dashboard.json", import.meta.url);

interface Dashboard {
  readonly panels: {
    readonly targets?: { readonly expr: string; readonly legendFormat: string }[];
  }[];
}

interface Sample {
  readonly metric: Record<string, string>;
  readonly value: [time: number, value: string];
}

const scope = createFileScope();
const directory = createTemporaryDirectory(scope);
const basePort = await findFreePorts();
const getAddress = (portOffset: number): string => `127.0.0.1:${basePort + portOffset}`;

/** Returns the addresses of each Prometheus job. The last validator has no adapter, and so a problem. */
async function startServices(): Promise<Record<string, string[]>> {
  const rpcOptions = { "rpc-url": (await startAnvil(scope, { "block-time": 0.5 })).url };
  const operators = [0, 1, 2, 3].map(
    (index) => new Operator(scope, join(directory, String(index)), basePort + 3 * index),
  );
  const identityFiles = operators.map((operator) => operator.getPath("public-identity.json"));
  const genesis = runPelagic("genesis", { "chain-id": "anvil" }, identityFiles);
  const adapterAddresses = [20, 21, 22].map(getAddress);
  for (const [index, operator] of operators.entries()) {
    writeFileSync(operator.getPath("genesis.json"), genesis);
    operator.startValidator();
    const listen = adapterAddresses[index];
    if (listen) await operator.restartAdapter({ ...rpcOptions, confirmations: 0, listen });
  }

  const anchor = join(directory, "0", "anchor.json");
  await waitUntil("anchor.json", () => existsSync(anchor));
  const [relayAddress, relayerAddress] = [getAddress(30), getAddress(31)];
  const relayOptions = {
    anchor,
    listen: relayAddress,
    upstream: `http://${getAddress(1)}`,
    "data-directory": join(directory, "relay"),
  };
  new TestProcess(scope, [PELAGIC_BINARY, "relay", ...formatOptions(relayOptions)]);

  const options = {
    ...rpcOptions,
    anchor,
    "private-key-file": writeTemporaryFile(scope, FUNDED_KEY),
  };
  const deployment = new ServiceProcess(scope, "deploy", options);
  assert.equal(await deployment.waitForExitCode(), 0, deployment.output);
  new ServiceProcess(scope, "relayer", {
    ...options,
    url: `http://${relayAddress}`,
    "light-client": deployment.output.trim(),
    listen: relayerAddress,
  });
  return {
    "pelagic-node": operators.map((_, index) => getAddress(3 * index + 1)),
    "pelagic-adapter": adapterAddresses,
    "pelagic-relay": [relayAddress],
    "pelagic-relayer": [relayerAddress],
  };
}

/** Returns the URL of its query API. */
async function startPrometheus(jobs: Record<string, string[]>): Promise<string> {
  const config = {
    global: { scrape_interval: "1s" },
    scrape_configs: Object.entries(jobs).map(([name, targets]) => ({
      job_name: name,
      static_configs: [{ targets }],
    })),
  };
  const options = {
    "config.file": writeTemporaryFile(scope, JSON.stringify(config)),
    "storage.tsdb.path": join(directory, "metrics"),
    "web.listen-address": getAddress(32),
  };
  const prometheus = new TestProcess(scope, ["prometheus", ...formatOptions(options)]);
  await prometheus.waitForOutput(/(Server is ready)/);
  return `http://${options["web.listen-address"]}/api/v1/query`;
}

test("every dashboard query yields a number, with the labels of its legend", async () => {
  const url = await startPrometheus(await startServices());
  const dashboard: Dashboard = JSON.parse(readFileSync(DASHBOARD_FILE, "utf8"));
  const targets = dashboard.panels.flatMap((panel) => panel.targets ?? []);
  assert.ok(targets.length > 0);
  for (const { expr, legendFormat } of targets) {
    const query = expr.replaceAll("$instance", ".+").replaceAll("$__rate_interval", "1m");
    const sample = await waitUntil(query, async () => {
      const reply = await (await fetch(`${url}?${new URLSearchParams({ query })}`)).json();
      assert.equal(reply.status, "success", `${query}: ${reply.error}`);
      const samples: Sample[] = reply.data.result;
      return samples.find(({ value }) => Number.isFinite(Number(value[1])));
    });
    for (const [, label = ""] of legendFormat.matchAll(/{{(\w+)}}/g)) {
      assert.ok(label in sample.metric, `${query} has no label ${label}`);
    }
  }
});
