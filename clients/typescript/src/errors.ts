/** Why a certificate is invalid, independently of who served it. */
export type CertificateErrorCode =
  | "invalid_hex"
  | "unsupported_version"
  | "invalid_length"
  | "invalid_committee_size"
  | "padding_bit_set"
  | "below_quorum"
  | "height_below_first"
  | "epoch_mismatch"
  | "invalid_point"
  | "invalid_signature"
  | "invalid_receipt"
  | "missing_receipt";

/** Why the response of one endpoint was rejected. */
export type ResponseErrorCode =
  | "request_failed"
  | "timeout"
  | "http_status"
  | "unknown_path"
  | "malformed_response"
  | "response_too_large"
  | "unexpected_height"
  | "unexpected_round"
  | "parent_mismatch"
  | "stale_response";

export type ErrorCode =
  | CertificateErrorCode
  | ResponseErrorCode
  | "invalid_witness_count"
  | "invalid_score"
  | "invalid_anchor"
  | "invalid_argument"
  | "not_final"
  | "too_old"
  | "future_round"
  | "endpoints_failed";

/** An error with a stable, machine-readable `code`. */
export class PelagicError extends Error {
  override readonly name = "PelagicError";
  readonly code: ErrorCode;

  constructor(code: ErrorCode, message: string, options?: ErrorOptions) {
    super(message, options);
    this.code = code;
  }
}

/** The reason for which one endpoint's response was rejected. */
export interface EndpointFailure {
  readonly endpoint: string;
  readonly error: PelagicError;
}

/** No endpoint returned an acceptable response. */
export class EndpointsError extends PelagicError {
  readonly failures: readonly EndpointFailure[];

  constructor(failures: readonly EndpointFailure[], code = summarizeFailures(failures)) {
    super(code, failures.map(({ endpoint, error }) => `${endpoint}: ${error.message}`).join("; "));
    this.failures = failures;
  }
}

/** An endpoint's answer about the chain takes precedence over the failures of the others. */
function summarizeFailures(failures: readonly EndpointFailure[]): ErrorCode {
  const codes = failures.map(({ error }) => error.code);
  return codes.find((code) => code === "not_final" || code === "too_old") ?? "endpoints_failed";
}
