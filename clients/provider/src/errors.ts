import type { Hex } from "./codec.ts";

/** The JSON-RPC code (EIP-1474) of each reason. viem repeats no request that fails with these. */
const CODES = {
  invalid_params: -32602,
  unsupported_method: -32601,
  unsupported_feature: -32000,
  limit_exceeded: -32000,
  execution_reverted: 3,
  execution_failed: -32000,
  verification_failed: -32000,
  chain_id_unknown: -32000,
  fork_unknown: -32000,
  nonce_unknown: -32000,
  filter_unknown: -32000,
  poll_interrupted: -32000,
  transaction_unknown: -32001,
  not_final: -32001,
  not_canonical: -32001,
  certificate_unavailable: -32002,
  block_unavailable: -32002,
  state_unavailable: -32002,
  rpc_failed: -32002,
  rpc_method_missing: -32002,
  timeout: -32002,
  transaction_rejected: -32000,
  transaction_reverted: -32000,
  transaction_replaced: -32000,
} as const;

export type ErrorReason = keyof typeof CODES;

/** An EIP-1193 error. Its `code` and `data` never come from a server. */
export class ProviderError extends Error {
  override readonly name = "ProviderError";
  readonly reason: ErrorReason;
  readonly code: number;
  /** The output of a reverted call, or else the reason, for callers that see only JSON-RPC. */
  readonly data: Hex | { readonly reason: ErrorReason };

  constructor(reason: ErrorReason, message: string, options?: ErrorOptions & { data?: Hex }) {
    super(message, options);
    this.reason = reason;
    this.code = CODES[reason];
    this.data = options?.data ?? { reason };
  }
}

export function hasReason(error: unknown, ...reasons: ErrorReason[]): error is ProviderError {
  return error instanceof ProviderError && reasons.includes(error.reason);
}

/** Throws unless `actual`, which was computed from a server's answer, is the trusted `expected`. */
export function requireMatch(description: string, actual: Hex, expected: Hex): void {
  if (actual === expected) return;
  throw new ProviderError(
    "verification_failed",
    `${description} is ${actual} by the RPC server's answer, expected ${expected}`,
  );
}
