/** The part of the client that requires Node.js. */
import { mkdir, open, readdir, rm, writeFile } from "node:fs/promises";
import { dirname, join, resolve } from "node:path";
import { MarkerStore } from "./high-water-mark.ts";

/** Keeps the high-water mark in `directory`, which is created if it is missing. */
export class DirectoryStore extends MarkerStore {
  readonly #directory: string;

  constructor(directory: string) {
    super();
    this.#directory = resolve(directory);
  }

  protected async listMarkers(): Promise<string[]> {
    await this.#createDirectory();
    return readdir(this.#directory);
  }

  protected async addMarker(name: string): Promise<void> {
    await this.#createDirectory();
    await writeFile(join(this.#directory, name), "");
    await syncDirectory(this.#directory);
  }

  protected async removeMarker(name: string): Promise<void> {
    await rm(join(this.#directory, name), { force: true });
  }

  async #createDirectory(): Promise<void> {
    const firstCreated = await mkdir(this.#directory, { recursive: true });
    if (firstCreated === undefined) return;
    for (let path = this.#directory; path.length >= firstCreated.length; path = dirname(path)) {
      await syncDirectory(dirname(path));
    }
  }
}

async function syncDirectory(directory: string): Promise<void> {
  // Windows cannot flush a directory handle.
  if (process.platform === "win32") return;
  const handle = await open(directory, "r");
  try {
    await handle.sync();
  } finally {
    await handle.close();
  }
}
