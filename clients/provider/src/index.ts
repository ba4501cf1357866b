export type { Hex } from "./codec.ts";
export type { FinalReceipt, WaitOptions } from "./deposits.ts";
export { type ErrorReason, ProviderError } from "./errors.ts";
export type { FilterStore, RequestOptions } from "./filters.ts";
export type { LogProof } from "./log-proof.ts";
export {
  createVerifiedProvider,
  type ProviderOptions,
  type RequestArguments,
  type VerifiedProvider,
} from "./provider.ts";
export type { RpcLog, RpcReceipt } from "./receipt.ts";
export type { RpcTransaction } from "./transaction.ts";
