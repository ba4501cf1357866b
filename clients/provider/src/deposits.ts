/** Waits until a transaction has succeeded in a final block. */
import type { Hex } from "./codec.ts";
import { hasReason, ProviderError } from "./errors.ts";
import type { FinalChain } from "./final-chain.ts";
import type { RpcReceipt } from "./receipt.ts";
import { parseDuration } from "./rpc.ts";
import { sleep } from "./scheduling.ts";
import type { RpcTransaction } from "./transaction.ts";

const POLLING_INTERVAL_MS = 200;

export interface WaitOptions {
  /** Default 180,000. */
  readonly timeoutMs?: number;
  readonly signal?: AbortSignal;
}

export interface FinalReceipt extends RpcReceipt {
  /** Has the `value` of a deposit, which a receipt lacks. */
  readonly transaction: RpcTransaction;
}

export async function waitForFinalReceipt(
  chain: FinalChain,
  hash: Hex,
  { timeoutMs = 180_000, signal }: WaitOptions,
): Promise<FinalReceipt> {
  parseDuration(timeoutMs, "timeoutMs", 1);
  signal?.throwIfAborted();
  const controller = new AbortController();
  let state = "no server has answered";
  const pollReceipt = async (): Promise<FinalReceipt> => {
    for (; ; await sleep(POLLING_INTERVAL_MS, controller.signal)) {
      try {
        const receipt = await fetchFinalReceipt(chain, hash);
        if (receipt) return receipt;
        state = "it is pending";
      } catch (error) {
        if (!isTransient(error)) throw error;
        state = error.message;
      }
    }
  };
  const abortWait = (): void => controller.abort(signal?.reason);
  signal?.addEventListener("abort", abortWait);
  const rejectAtTimeout = async (): Promise<never> => {
    await sleep(timeoutMs, controller.signal);
    const message = `transaction ${hash} is not known to be final after ${timeoutMs} ms: ${state}`;
    throw new ProviderError("timeout", message);
  };
  try {
    return await Promise.race([pollReceipt(), rejectAtTimeout()]);
  } finally {
    signal?.removeEventListener("abort", abortWait);
    controller.abort();
  }
}

function isTransient(error: unknown): error is ProviderError {
  return hasReason(
    error,
    "transaction_unknown",
    "certificate_unavailable",
    "block_unavailable",
    "state_unavailable",
    "rpc_failed",
  );
}

async function fetchFinalReceipt(
  { transactions, blocks }: FinalChain,
  hash: Hex,
): Promise<FinalReceipt | undefined> {
  const lookup = await transactions.lookUpHash(hash);
  if (lookup.status === "pending") return undefined;
  if (lookup.status === "replaced") {
    const { header, transaction } = lookup.replacement;
    const message = `transaction ${hash} was replaced by ${transaction.hash} in final block ${header.height}`;
    throw new ProviderError("transaction_replaced", message);
  }
  const { inclusion } = lookup;
  const receipt = await blocks.getReceiptJson(inclusion);
  if (receipt.status === "0x1")
    return { ...receipt, transaction: inclusion.transaction.formatJson(inclusion) };
  const message = `transaction ${hash} did not succeed in final block ${inclusion.header.height}`;
  throw new ProviderError("transaction_reverted", message);
}
