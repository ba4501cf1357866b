/** Tells the next process which update the node may still apply. The file is empty if there is none. */
import { existsSync, readFileSync } from "node:fs";
import { mkdir, writeFile } from "node:fs/promises";
import { dirname } from "node:path";
import { isForkChoice, type UpdateRecord, type UpdateStore } from "./update-channel.ts";

export class UpdateFile implements UpdateStore {
  readonly #getFile: () => string;
  readonly #logWarning: (message: string) => void;

  /** `getFile` can throw, as for a user without a home directory. */
  constructor(getFile: () => string, logWarning: (message: string) => void) {
    this.#getFile = getFile;
    this.#logWarning = logWarning;
  }

  /** A torn record counts as none, since its update was not sent. */
  readUpdate(): UpdateRecord | undefined {
    try {
      const file = this.#getFile();
      const text = existsSync(file) ? readFileSync(file, "utf8") : "";
      if (text === "") return undefined;
      const { choice, hasVisibleEffect, issueTimeMs } = JSON.parse(text);
      if (!isForkChoice(choice) || !Number.isFinite(issueTimeMs)) throw new SyntaxError();
      return { choice, hasVisibleEffect, issueTimeMs };
    } catch (error) {
      this.#reportFailure(error);
      return undefined;
    }
  }

  /** It does not throw, since a full disk must not stop the node's head. */
  async writeUpdate(update: UpdateRecord | undefined): Promise<void> {
    const record = update && {
      choice: update.choice,
      hasVisibleEffect: update.hasVisibleEffect,
      issueTimeMs: update.issueTimeMs,
    };
    try {
      const file = this.#getFile();
      await mkdir(dirname(file), { recursive: true });
      // A record that a power loss restores costs only a wait, so its removal needs no sync.
      await writeFile(file, record ? JSON.stringify(record) : "", { flush: record !== undefined });
    } catch (error) {
      this.#reportFailure(error);
    }
  }

  #reportFailure(error: unknown): void {
    const cause = Object(error).code ?? "invalid content";
    this.#logWarning(
      `cannot use the file of unanswered updates in --state-directory: ${cause}; a restart during an update can move the node's head back`,
    );
  }
}
