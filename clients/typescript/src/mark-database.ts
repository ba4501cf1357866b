/**
 * High-water marks in IndexedDB, each as a record `[key, padded height]`. A write needs no read, so
 * a tab that the browser freezes holds no transaction open.
 */
const DATABASE_NAME = "pelagic-high-water-mark-v1";
const STORE_NAME = "marks";
const MAX_HEIGHT_DIGITS = 20;

export class MarkDatabase {
  async loadHeight(key: string): Promise<bigint | undefined> {
    const range = IDBKeyRange.bound([key], [key, "9".repeat(MAX_HEIGHT_DIGITS)]);
    const digits = (await runTransaction("readonly", (store) => store.getAll(range))).at(-1);
    return digits === undefined ? undefined : BigInt(digits);
  }

  async raiseHeight(key: string, height: bigint): Promise<void> {
    const digits = String(height).padStart(MAX_HEIGHT_DIGITS, "0");
    await runTransaction("readwrite", (store) => {
      store.put(digits, [key, digits]);
      return store.delete(IDBKeyRange.bound([key], [key, digits], false, true));
    });
  }
}

/** Returns the result of the last request, once the transaction is on disk. */
async function runTransaction<Result>(
  mode: IDBTransactionMode,
  sendRequests: (store: IDBObjectStore) => IDBRequest<Result>,
): Promise<Result> {
  const database = await new Promise<IDBDatabase>((resolve, reject) => {
    const request = indexedDB.open(DATABASE_NAME);
    request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME);
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
  return new Promise<Result>((resolve, reject) => {
    const transaction = database.transaction(STORE_NAME, mode, { durability: "strict" });
    const request = sendRequests(transaction.objectStore(STORE_NAME));
    transaction.oncomplete = () => resolve(request.result);
    transaction.onabort = () => reject(transaction.error);
    transaction.commit();
  }).finally(() => database.close());
}
