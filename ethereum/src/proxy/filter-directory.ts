/** The proxy's filters, one file each, since ethers never installs a filter again. */

import { randomUUID } from "node:crypto";
import { existsSync } from "node:fs";
import { mkdir, open, readdir, readFile, rename, rm, stat, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import type { FilterStore, Hex } from "pelagic-provider";
import type { Service } from "../service.ts";

/** A provider keeps no more filters than this. */
const MAX_RECORD_COUNT = 16_384;
const STOP_TIMEOUT_MS = 5000;
const STOP_POLL_INTERVAL_MS = 10;

export class FilterDirectory implements FilterStore {
  readonly #directory: string;
  readonly #service: Pick<Service, "logWarning">;
  readonly #pendingIds = new Set<Hex>();
  #isStopping = false;

  constructor(directory: string, service: Pick<Service, "logWarning">) {
    this.#directory = directory;
    this.#service = service;
  }

  async readRecord(id: Hex): Promise<string | undefined> {
    const file = join(this.#directory, id);
    return existsSync(file) ? readFile(file, "utf8") : undefined;
  }

  /** If the write fails, the record is deleted, and the filter lasts only as long as this process. */
  async writeRecord(id: Hex, record: string, isPending: boolean): Promise<void> {
    // The next process answers this poll instead.
    if (isPending && this.#isStopping) return new Promise(() => {});
    if (isPending) this.#pendingIds.add(id);
    const temporaryFile = join(this.#directory, `${randomUUID()}.tmp`);
    try {
      // An id is its client's only credential.
      await mkdir(this.#directory, { recursive: true, mode: 0o700 });
      await writeFile(temporaryFile, record, { flush: true });
      await rename(temporaryFile, join(this.#directory, id));
      await this.#syncDirectory();
    } catch (error) {
      this.#reportFailure(error);
      await rm(temporaryFile).catch(() => undefined);
      await this.deleteRecord(id);
    }
    if (!isPending) this.#pendingIds.delete(id);
  }

  /** Starts no further delivery, and waits for those in progress, whose logs an exit could lose. */
  async finishDeliveries(): Promise<void> {
    this.#isStopping = true;
    const deadlineMs = performance.now() + STOP_TIMEOUT_MS;
    while (this.#pendingIds.size > 0 && performance.now() < deadlineMs)
      await setTimeout(STOP_POLL_INTERVAL_MS);
  }

  async deleteRecord(id: Hex): Promise<boolean> {
    this.#pendingIds.delete(id);
    const file = join(this.#directory, id);
    if (!existsSync(file)) return false;
    await rm(file, { force: true });
    await this.#syncDirectory();
    return true;
  }

  /** Deletes the least recently written files beyond `maxCount`, which earlier processes have left. */
  async pruneRecords(maxCount = MAX_RECORD_COUNT): Promise<void> {
    try {
      const names = existsSync(this.#directory) ? await readdir(this.#directory) : [];
      if (names.length <= maxCount) return;
      const entries: [number, string][] = [];
      for (const file of names.map((name) => join(this.#directory, name)))
        entries.push([(await stat(file).catch(() => undefined))?.mtimeMs ?? 0, file]);
      entries.sort(([firstMs], [secondMs]) => secondMs - firstMs);
      for (const [, file] of entries.slice(maxCount)) await rm(file, { force: true });
    } catch (error) {
      this.#reportFailure(error);
    }
  }

  async #syncDirectory(): Promise<void> {
    // Windows cannot flush a directory handle.
    if (process.platform === "win32") return;
    const handle = await open(this.#directory, "r");
    await handle.sync().finally(() => handle.close());
  }

  #reportFailure(error: unknown): void {
    this.#service.logWarning(
      { code: "filters_not_stored" },
      `cannot write ${this.#directory}: ${Object(error).code}; a restart may end filters, so set a writable --state-directory`,
    );
  }
}
