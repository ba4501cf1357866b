import { LRUCache } from "lru-cache";

/** Keeps recent verified values. Concurrent callers share one load, and a failure is not kept. */
export class Cache<Value extends NonNullable<unknown>> {
  readonly #values: LRUCache<string | bigint, Value>;
  readonly #loads = new Map<string | bigint, Promise<Value>>();

  constructor(maxSize: number, getSize: (value: Value) => number = () => 1) {
    this.#values = new LRUCache({ maxSize, sizeCalculation: getSize });
  }

  getValue(key: string | bigint): Value | undefined {
    return this.#values.get(key);
  }

  setValue(key: string | bigint, value: Value): Value {
    this.#values.set(key, value);
    return value;
  }

  async getOrLoad(key: string | bigint, loadValue: () => Promise<Value>): Promise<Value> {
    const existing = this.#values.get(key) ?? this.#loads.get(key);
    if (existing !== undefined) return existing;
    const load = loadValue()
      .then((value) => this.setValue(key, value))
      .finally(() => this.#loads.delete(key));
    this.#loads.set(key, load);
    return load;
  }
}
