import { BaseError } from "viem";
import { redactSecrets } from "./redaction.ts";

/** A server's error page can have any length. */
const MAX_MESSAGE_LENGTH = 1000;

export type ProblemCode =
  | "starting"
  | "rpc_failed"
  | "internal_error"
  | "validator_unavailable"
  | "validator_refused"
  | "chain_behind"
  | "chain_diverged"
  | "headers_loading"
  | "block_conflict"
  | "round_mismatch"
  | "round_drift"
  | "finality_stalled"
  | "roster_mismatch"
  | "invalid_roster_file"
  | "unsupported_chain"
  | "engine_failed"
  | "engine_bypassed"
  | "no_certificates"
  | "anchor_mismatch"
  | "gateway_mismatch"
  | "budget_exhausted"
  | "transaction_failed";

/** A state that stops a service from making progress, and that an operator may have to fix. */
export class Problem extends Error {
  readonly code: ProblemCode;

  constructor(code: ProblemCode, message: string) {
    super(sanitizeMessage(message));
    this.code = code;
  }

  static fromError(error: unknown): Problem {
    if (error instanceof Problem) return error;
    const code = error instanceof BaseError ? "rpc_failed" : "internal_error";
    return new Problem(code, describeError(error));
  }

  toJSON(): { code: ProblemCode; message: string } {
    return { code: this.code, message: this.message };
  }
}

/** Returns the message of `error` and of its causes, in a form that can be logged and served. */
export function describeError(error: unknown): string {
  return sanitizeMessage(joinMessages(error));
}

function sanitizeMessage(message: string): string {
  return redactSecrets(message.slice(0, 2 * MAX_MESSAGE_LENGTH)).slice(0, MAX_MESSAGE_LENGTH);
}

/** Omits the request that viem appends to a message. */
function joinMessages(error: unknown): string {
  if (error instanceof BaseError) {
    const rootCause = error.walk();
    const details = rootCause instanceof BaseError ? rootCause.details : rootCause.message;
    return [error.shortMessage, details].filter(Boolean).join(" ");
  }
  if (!(error instanceof Error)) return String(error);
  return error.cause ? `${error.message}: ${joinMessages(error.cause)}` : error.message;
}
