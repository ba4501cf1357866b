/** Recovers secp256k1 public keys, which is most of the cost of a block's senders. */
import { secp256k1 } from "@noble/curves/secp256k1.js";

/** About this many recoveries in JavaScript take as long as loading the WebAssembly. */
const MIN_WEBASSEMBLY_COUNT = 32;

/** Returns the uncompressed key, or undefined if the 64 bytes of `signature` are invalid. */
export type RecoverKey = (
  signature: Uint8Array,
  parity: 0 | 1,
  hash: Uint8Array,
) => Uint8Array | undefined;

let webAssemblyRecovery: Promise<RecoverKey> | undefined;

export const recoverInJavaScript: RecoverKey = (signature, parity, hash) => {
  try {
    const parsed = secp256k1.Signature.fromBytes(signature).addRecoveryBit(parity);
    return parsed.recoverPublicKey(hash).toBytes(false);
  } catch {
    return undefined;
  }
};

/** libsecp256k1 is 11 times faster, but large, and a page's security policy may forbid it. */
export async function selectRecovery(signatureCount: number): Promise<RecoverKey> {
  if (signatureCount < MIN_WEBASSEMBLY_COUNT) return recoverInJavaScript;
  webAssemblyRecovery ??= loadWebAssembly().catch(() => recoverInJavaScript);
  return webAssemblyRecovery;
}

async function loadWebAssembly(): Promise<RecoverKey> {
  // The package's index would instantiate four hash functions too.
  const { instantiateSecp256k1 } = await import("@bitauth/libauth/build/lib/crypto/secp256k1.js");
  const library = await instantiateSecp256k1();
  return (signature, parity, hash) => {
    const key = library.recoverPublicKeyUncompressed(signature, parity, hash);
    return typeof key === "string" ? undefined : key;
  };
}
