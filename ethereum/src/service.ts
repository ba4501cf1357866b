/** What both services share: repeated tasks, and their problems in logs, readiness and metrics. */

import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { setTimeout } from "node:timers/promises";
import express, { type Express, type RequestHandler } from "express";
import { destination, type Logger, pino } from "pino";
import { Gauge, Registry } from "prom-client";
import type { ListenAddress } from "./options.ts";
import { Problem, type ProblemCode } from "./problem.ts";
import { redactSecrets } from "./redaction.ts";

export const STOP_SIGNALS = ["SIGINT", "SIGTERM"] as const;
const RETRY_DELAY_MS = 500;
/** No request has failed in a step that ends with one of these, so the next step is not delayed. */
const NON_FAILURE_CODES: readonly ProblemCode[] = [
  "headers_loading",
  "round_drift",
  "finality_stalled",
];
const WARNING_INTERVAL_MS = 60_000;
/** Log lines beyond this are dropped, so that a full pipe cannot stop the service. */
const MAX_LOG_BUFFER_SIZE = 1 << 20;

/** Writes to the standard error. A write that fails, as on a full disk, drops the buffered lines. */
class LogDestination {
  #stream = this.#openStream();

  write(line: string): void {
    this.#stream.write(line);
  }

  /** Drops the buffered lines, for which the exit would otherwise wait. */
  close(): void {
    this.#stream.destroy();
  }

  #openStream(): ReturnType<typeof destination> {
    // Opening `process.stderr` makes a pipe non-blocking. A blocked write would prevent the exit.
    const stream = destination({
      dest: process.stderr.fd,
      sync: false,
      maxLength: MAX_LOG_BUFFER_SIZE,
    });
    // The exit would otherwise retry those lines forever.
    return stream.once("error", () => {
      stream.on("error", () => undefined).destroy();
      this.#stream = this.#openStream();
    });
  }
}

export class Service {
  readonly #destination = new LogDestination();
  readonly logger: Logger = pino(
    { base: undefined, formatters: { level: (level) => ({ level }) } },
    this.#destination,
  );
  readonly app: Express = express().set("env", "production");
  readonly #name: string;
  readonly #registry = new Registry();
  readonly #problemGauge: Gauge;
  readonly #problems = new Map<string, Problem>();
  readonly #warningTimesMs = new Map<string, number>();
  #finishWork: (() => Promise<void>) | undefined;

  /** `guardRequest` runs before every route. */
  constructor(name: string, guardRequest?: RequestHandler) {
    this.#name = name;
    if (guardRequest) this.app.use(guardRequest);
    this.#problemGauge = this.createGauge("problem", "1 for each present problem.", ["code"]);
    this.app.get("/healthz", (_request, response) => response.json({}));
    this.app.get("/readyz", (_request, response) => {
      const problems = [...this.#problems.values()];
      response.status(problems.length === 0 ? 200 : 503).json({ problems });
    });
    this.app.get("/metrics", async (_request, response) => {
      this.#problemGauge.reset();
      for (const { code } of this.#problems.values()) this.#problemGauge.set({ code }, 1);
      response.type(this.#registry.contentType).send(await this.#registry.metrics());
    });
  }

  createGauge(suffix: string, help: string, labelNames: string[] = []): Gauge {
    const name = `pelagic_${this.#name}_${suffix}`;
    return new Gauge({ name, help, labelNames, registers: [this.#registry] });
  }

  /** After a stop signal, the service exits once `finishWork` ends. */
  setStopTask(finishWork: () => Promise<void>): void {
    this.#finishWork = finishWork;
  }

  /** From then on, a stop signal is a success. */
  async startListening({ host, port }: ListenAddress): Promise<void> {
    for (const signal of STOP_SIGNALS) {
      const startupListeners = process.listeners(signal);
      process.on(signal, async () => {
        if (this.#finishWork) await this.#finishWork();
        this.#destination.close();
        process.exit(0);
      });
      for (const listener of startupListeners) process.off(signal, listener);
    }
    const server = this.app.listen(port, host);
    await once(server, "listening");
    this.logger.info({ host, port: (server.address() as AddressInfo).port }, "listening");
  }

  /**
   * Calls `runStep` forever. What it throws is the problem of `task`. `interval` is the time between
   * two steps in milliseconds, or a function that waits for the next one.
   */
  async repeatTask(
    task: string,
    interval: number | (() => Promise<void>),
    runStep: () => Promise<void>,
  ): Promise<never> {
    const waitForStep = (maxMs = Infinity): Promise<void> =>
      typeof interval === "number" ? setTimeout(Math.min(interval, maxMs)) : interval();
    this.#problems.set(task, new Problem("starting", `task ${task} has not completed a step yet`));
    for (let hasWarned = false; ;) {
      try {
        await runStep();
        this.#problems.delete(task);
        if (hasWarned) this.logger.info({ task }, "recovered");
        hasWarned = false;
        await waitForStep();
      } catch (error) {
        const problem = Problem.fromError(error);
        this.#problems.set(task, problem);
        hasWarned = this.logWarning({ task, code: problem.code }, problem.message) || hasWarned;
        if (NON_FAILURE_CODES.includes(problem.code)) await waitForStep(RETRY_DELAY_MS);
        else await setTimeout(RETRY_DELAY_MS);
      }
    }
  }

  /** Logs the same `fields`, of any task, once per `WARNING_INTERVAL_MS`. Returns whether it did. */
  logWarning(fields: Record<string, string>, message: string): boolean {
    const [key, nowMs] = [JSON.stringify({ ...fields, task: undefined }), performance.now()];
    if (nowMs - (this.#warningTimesMs.get(key) ?? -Infinity) < WARNING_INTERVAL_MS) return false;
    this.#warningTimesMs.set(key, nowMs);
    this.logger.warn(fields, redactSecrets(message));
    return true;
  }
}
