/**
 * Compares a local outcome with the server's. No header proves that a chain has Ethereum's rules, so
 * only this reveals another fork. The server can cause an error, but never chooses a result.
 */
import type { CallRequest } from "../call-request.ts";
import { toQuantity } from "../codec.ts";
import { hasReason } from "../errors.ts";
import type { Header } from "../header.ts";
import { type RpcClient, ServerError } from "../rpc.ts";
import { Backoff } from "../scheduling.ts";
import type { Outcome } from "./execution.ts";

/** The JSON-RPC code of a revert. Nodes agree on none for other failures of a call. */
const REVERT_CODE = 3;

/**
 * Returns a function that tells whether an outcome is that of the server's `eth_call`. Any JSON-RPC
 * error can mean a failed execution, so it counts as one if `expected` has failed too.
 */
export async function fetchServerOutcome(
  rpc: RpcClient,
  header: Header,
  request: CallRequest,
  gasLimit: bigint,
  expected: Outcome,
): Promise<(outcome: Outcome) => boolean> {
  const params = [formatCall(request, gasLimit), header.fields.number];
  for (const backoff = new Backoff(rpc.retryTimeoutMs); ;) {
    try {
      const result = String(await rpc.sendRequest("eth_call", params)).toLowerCase();
      return ({ failure, output }) => failure === undefined && output === result;
    } catch (error) {
      if (!hasReason(error, "rpc_failed")) throw error;
      const fields = error instanceof ServerError ? error.getServerFields() : undefined;
      const data = String(fields?.data).toLowerCase();
      if (fields?.code === REVERT_CODE && /^0x[0-9a-f]+$/.test(data))
        return ({ failure, output }) => failure === "revert" && output === data;
      if (fields && (expected.failure || fields.code === REVERT_CODE))
        return ({ failure }) => failure !== undefined;
      if (!(await backoff.waitForRetry())) throw error;
    }
  }
}

/** Omits each default, since a node derives the transaction's type from the fields that are present. */
function formatCall(request: CallRequest, gasLimit: bigint): object {
  const { from, to, data, accessList, authorizationList, blobVersionedHashes } = request;
  const lists = Object.entries({ accessList, authorizationList, blobVersionedHashes });
  return {
    from,
    ...(to && { to }),
    data,
    value: toQuantity(request.value),
    gas: toQuantity(gasLimit),
    ...(request.maxFeePerGas > 0n && {
      maxFeePerGas: toQuantity(request.maxFeePerGas),
      maxPriorityFeePerGas: toQuantity(request.maxPriorityFeePerGas),
    }),
    ...Object.fromEntries(lists.filter(([, items]) => items.length > 0)),
  };
}
