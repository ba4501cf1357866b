/** Storage for the highest height that a client has verified. */
import { MarkDatabase } from "./mark-database.ts";

/** Persists one height per trust anchor. `key` is the anchor's fingerprint. */
export interface HighWaterMarkStore {
  /** Returns the highest height passed to `raiseHeight`, or undefined if there is none. */
  loadHeight(key: string): Promise<bigint | undefined>;
  /** Resolves once a height of at least `height` is durable. Never lowers the stored height. */
  raiseHeight(key: string, height: bigint): Promise<void>;
}

/**
 * Keeps the mark in a browser's `localStorage`, or in another `Storage`. Tabs share it without a
 * lock: each height is the name of an empty marker, and a marker is removed only after a higher one
 * exists, so the maximum never decreases. Browsers write `localStorage` to disk many seconds later,
 * so its mark is in IndexedDB too.
 */
export class WebStorageStore implements HighWaterMarkStore {
  readonly #storage: Storage;
  readonly #database: MarkDatabase | undefined;

  constructor(storage: Storage = localStorage) {
    this.#storage = storage;
    const isNative = typeof Storage !== "undefined" && storage instanceof Storage;
    if (isNative && typeof indexedDB !== "undefined" && storage === localStorage)
      this.#database = new MarkDatabase();
  }

  async loadHeight(key: string): Promise<bigint | undefined> {
    const durableHeight = await this.#database?.loadHeight(key);
    return selectHighest(durableHeight, this.#listHeights(key).at(-1));
  }

  async raiseHeight(key: string, height: bigint): Promise<void> {
    await this.#database?.raiseHeight(key, height);
    this.#storage.setItem(formatPrefix(key) + height, "");
    for (const stored of this.#listHeights(key)) {
      if (stored < height) this.#storage.removeItem(formatPrefix(key) + stored);
    }
  }

  #listHeights(key: string): bigint[] {
    const names = Array.from(
      { length: this.#storage.length },
      (_, index) => this.#storage.key(index) ?? "",
    );
    return parseMarkerHeights(names, formatPrefix(key));
  }
}

/** Returns the heights that follow `prefix` in `names`, in ascending order. */
export function parseMarkerHeights(names: readonly string[], prefix: string): bigint[] {
  return names
    .filter((name) => name.startsWith(prefix) && /^\d+$/.test(name.slice(prefix.length)))
    .map((name) => BigInt(name.slice(prefix.length)))
    .sort((left, right) => (left < right ? -1 : 1));
}

export function formatPrefix(key: string): string {
  return `pelagic-high-water-mark-v1-${key}-`;
}

export function selectHighest(
  left: bigint | undefined,
  right: bigint | undefined,
): bigint | undefined {
  return (left ?? -1n) > (right ?? -1n) ? left : right;
}
