export { TrustAnchor, type TrustAnchorJson } from "./anchor.ts";
export {
  type Certificate,
  computeQuorum,
  type FinalCertificate,
  verifyCertificate,
  verifyFinalCertificate,
  verifyFinalCertificates,
} from "./certificate.ts";
export {
  type ClientOptions,
  PelagicClient,
  type RequestOptions,
  type WatchLatestOptions,
  type WatchOptions,
} from "./client.ts";
export { isSameHash } from "./encoding.ts";
export { type EndpointFailure, EndpointsError, type ErrorCode, PelagicError } from "./errors.ts";
export {
  encodeCertificateArguments,
  encodeConstructorArguments,
  encodeParticipationArguments,
  type PrefixedHex,
} from "./evm.ts";
export type { FreshnessOptions } from "./freshness.ts";
export { type HighWaterMarkStore, WebStorageStore } from "./high-water-mark.ts";
export { type Participation, verifyParticipation } from "./participation.ts";
export type { RoundOutcome } from "./queries.ts";
