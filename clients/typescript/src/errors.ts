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
  | "malformed_response"
  | "response_too_large"
  | "unexpected_height"
  | "parent_mismatch"
  | "stale_response";

export type ErrorCode =
  | CertificateErrorCode
  | ResponseErrorCode
  | "invalid_anchor"
  | "invalid_argument"
  | "not_final"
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

  constructor(failures: readonly EndpointFailure[]) {
    const isPending = failures.some(({ error }) => error.code === "not_final");
    const details = failures.map(({ endpoint, error }) => `${endpoint}: ${error.message}`);
    super(isPending ? "not_final" : "endpoints_failed", details.join("; "));
    this.failures = failures;
  }
}
