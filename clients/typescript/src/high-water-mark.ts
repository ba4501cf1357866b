/** Storage for the highest height that a client has verified. */

/** Persists one height per trust anchor. `key` is the anchor's fingerprint. */
export interface HighWaterMarkStore {
  /** Returns the highest height passed to `raiseHeight`, or undefined if there is none. */
  loadHeight(key: string): Promise<bigint | undefined>;
  /** Resolves once a height of at least `height` is durable. Never lowers the stored height. */
  raiseHeight(key: string, height: bigint): Promise<void>;
}

/**
 * A store that several processes can share without a lock: each height is the name of an empty
 * marker, and a marker is removed only after a higher one exists, so the maximum never decreases.
 */
export abstract class MarkerStore implements HighWaterMarkStore {
  protected abstract listMarkers(): Promise<string[]>;
  protected abstract addMarker(name: string): Promise<void>;
  protected abstract removeMarker(name: string): Promise<void>;

  async loadHeight(key: string): Promise<bigint | undefined> {
    return (await this.#listHeights(key)).at(-1);
  }

  async raiseHeight(key: string, height: bigint): Promise<void> {
    await this.addMarker(formatPrefix(key) + height);
    for (const stored of await this.#listHeights(key)) {
      if (stored < height) await this.removeMarker(formatPrefix(key) + stored);
    }
  }

  async #listHeights(key: string): Promise<bigint[]> {
    const prefix = formatPrefix(key);
    return (await this.listMarkers())
      .filter((name) => name.startsWith(prefix) && /^\d+$/.test(name.slice(prefix.length)))
      .map((name) => BigInt(name.slice(prefix.length)))
      .sort((left, right) => (left < right ? -1 : 1));
  }
}

/** Keeps the mark in a browser's `localStorage`, or in another `Storage`. */
export class WebStorageStore extends MarkerStore {
  readonly #storage: Storage;

  constructor(storage: Storage = localStorage) {
    super();
    this.#storage = storage;
  }

  protected async listMarkers(): Promise<string[]> {
    return Array.from(
      { length: this.#storage.length },
      (_, index) => this.#storage.key(index) ?? "",
    );
  }

  protected async addMarker(name: string): Promise<void> {
    this.#storage.setItem(name, "");
  }

  protected async removeMarker(name: string): Promise<void> {
    this.#storage.removeItem(name);
  }
}

function formatPrefix(key: string): string {
  return `pelagic-high-water-mark-v1-${key}-`;
}
