/**
 * A high-water mark that processes share without a lock.
 *
 * Each key has a subdirectory with exactly one empty *marker*, whose name has the height. Renaming
 * the marker is a compare-and-swap. A listing is not atomic, and may miss a marker that is being
 * renamed, so one without a marker is repeated. The subdirectory appears together with its marker.
 */
import { randomUUID } from "node:crypto";
import { existsSync } from "node:fs";
import { mkdir, open, readdir, realpath, rename, rm, writeFile } from "node:fs/promises";
import { dirname, join, resolve } from "node:path";
import { getProperty } from "./encoding.ts";
import {
  formatPrefix,
  type HighWaterMarkStore,
  parseMarkerHeights,
  selectHighest,
} from "./high-water-mark.ts";

const MARKER_PREFIX = "height-";
const MAX_LISTING_COUNT = 100;
/** The errors for an ancestor that this user cannot open, or that is on a read-only file system. */
const FOREIGN_DIRECTORY_CODES = ["EACCES", "EPERM", "EINVAL", "EROFS", "ERR_ACCESS_DENIED"];

/** Keeps the high-water mark in `directory`, which is created if it is missing. */
export class DirectoryStore implements HighWaterMarkStore {
  readonly #directory: string;
  /** The subdirectories whose ancestors this store has synced. Their creator may not have. */
  readonly #syncedDirectories = new Set<string>();

  constructor(directory: string) {
    this.#directory = resolve(directory);
  }

  async loadHeight(key: string): Promise<bigint | undefined> {
    const height = await readMarker(this.#getMarkerDirectory(key));
    // Releases 0.1 and 0.2 keep their markers in the directory itself.
    const names = (await listDirectory(this.#directory)) ?? [];
    return selectHighest(height, parseMarkerHeights(names, formatPrefix(key)).at(-1));
  }

  async raiseHeight(key: string, height: bigint): Promise<void> {
    const directory = this.#getMarkerDirectory(key);
    for (;;) {
      const stored = await readMarker(directory);
      if (stored === undefined) {
        this.#syncedDirectories.delete(directory);
        await createMarkerDirectory(directory, height);
      } else if (stored >= height || (await renameMarker(directory, stored, height))) break;
    }
    await syncDirectory(directory);
    if (this.#syncedDirectories.has(directory)) return;
    await syncAncestors(directory);
    this.#syncedDirectories.add(directory);
  }

  #getMarkerDirectory(key: string): string {
    return join(this.#directory, `pelagic-high-water-mark-v2-${key}`);
  }
}

/** Returns the height of the marker, or undefined if `directory` does not exist. */
async function readMarker(directory: string): Promise<bigint | undefined> {
  for (let count = 0; count < MAX_LISTING_COUNT; count++) {
    const names = await listDirectory(directory);
    if (!names) return undefined;
    const height = parseMarkerHeights(names, MARKER_PREFIX).at(-1);
    if (height !== undefined && names.includes(MARKER_PREFIX + height)) return height;
  }
  throw new Error(`${directory} has no marker; remove that directory to reset the high-water mark`);
}

/** Returns false if another writer has changed the marker since it had `storedHeight`. */
function renameMarker(directory: string, storedHeight: bigint, height: bigint): Promise<boolean> {
  const prefix = join(directory, MARKER_PREFIX);
  return rename(prefix + storedHeight, prefix + height).then(
    () => true,
    (error) => ignoreErrorCodes(error, ["ENOENT"]) ?? false,
  );
}

/** Creates `directory` with a marker of `height`, unless another writer creates it first. */
async function createMarkerDirectory(directory: string, height: bigint): Promise<void> {
  const temporaryDirectory = `${directory}.${randomUUID()}.tmp`;
  await mkdir(temporaryDirectory, { recursive: true });
  try {
    await writeFile(join(temporaryDirectory, MARKER_PREFIX + height), "");
    await syncDirectory(temporaryDirectory);
    await rename(temporaryDirectory, directory);
  } catch (error) {
    await rm(temporaryDirectory, { recursive: true, force: true });
    if (!existsSync(directory)) throw error;
  }
}

function listDirectory(directory: string): Promise<string[] | undefined> {
  return readdir(directory).catch((error) => ignoreErrorCodes(error, ["ENOENT"]));
}

async function syncAncestors(directory: string): Promise<void> {
  for (let path = await realpath(directory); path !== dirname(path); path = dirname(path)) {
    await syncDirectory(dirname(path)).catch((error) =>
      ignoreErrorCodes(error, FOREIGN_DIRECTORY_CODES),
    );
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

/** Throws `error` unless its code is among `codes`. */
function ignoreErrorCodes(error: unknown, codes: readonly unknown[]): undefined {
  if (!codes.includes(getProperty(error, "code"))) throw error;
}
