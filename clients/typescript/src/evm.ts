/** Arguments for the Solidity contracts `PelagicVerifier` and those that inherit it. */
import { numberToBytesBE } from "@noble/curves/utils.js";
import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";
import type { TrustAnchor } from "./anchor.ts";
import { decodeSignature } from "./bls.ts";
import { splitCertificate } from "./certificate.ts";
import { getCoordinates, type Point } from "./curve/weierstrass.ts";
import { splitReport } from "./participation.ts";

const FIELD_SIZE = 48;
const EIP_2537_FIELD_SIZE = 64;

export type PrefixedHex = `0x${string}`;

/** Returns the contracts' constructor arguments, with the key in EIP-2537 encoding. */
export function encodeConstructorArguments(
  anchor: TrustAnchor,
): [chainId: string, groupPublicKey: PrefixedHex, firstHeight: bigint, epochLength: bigint] {
  const { x, y } = anchor.groupKey.point.toAffine();
  const key = [x.c0, x.c1, y.c0, y.c1].map((value) => numberToBytesBE(value, EIP_2537_FIELD_SIZE));
  return [anchor.chainId, encodeHex(key), anchor.firstHeight, anchor.epochLength];
}

/**
 * Returns the arguments of `verifyCertificate` and `submitCertificate`: the certificate, and its
 * points uncompressed. `includeReceipt` also proves that the certificate is durable. It is off because
 * it costs a third more gas. Set it if the contract requires a receipt
 * (`journal/design/solidity-verifier.md`).
 */
export function encodeCertificateArguments(
  encoded: Uint8Array | string,
  { includeReceipt = false }: { includeReceipt?: boolean } = {},
): [certificate: PrefixedHex, points: PrefixedHex] {
  const { body, signature, receipt } = splitCertificate(encoded);
  const compressed = [signature];
  const points = [decodeSignature(signature, "signature")];
  if (includeReceipt && receipt) {
    compressed.push(receipt);
    points.push(decodeSignature(receipt, "receipt"));
  }
  return [encodeHex([body, ...compressed]), encodePoints(points)];
}

/** Returns the arguments of `verifyParticipation`: the report, and its signature uncompressed. */
export function encodeParticipationArguments(
  encoded: Uint8Array | string,
): [report: PrefixedHex, point: PrefixedHex] {
  const { bytes, signature } = splitReport(encoded);
  return [encodeHex([bytes]), encodePoints([decodeSignature(signature, "signature")])];
}

function encodePoints(points: readonly Point[]): PrefixedHex {
  return encodeHex(
    points.flatMap(getCoordinates).map((value) => numberToBytesBE(value, FIELD_SIZE)),
  );
}

function encodeHex(parts: readonly Uint8Array[]): PrefixedHex {
  return `0x${bytesToHex(concatBytes(...parts))}`;
}
