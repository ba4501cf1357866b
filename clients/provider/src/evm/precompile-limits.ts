/** Refuses the calls of precompiles that this EVM lacks, or that would block the event loop. */
import type { EVM, Message } from "@ethereumjs/evm";
import { type Address, bytesToBigInt, setLengthRight } from "@ethereumjs/util";
import { ProviderError } from "../errors.ts";
import { selectMaximum } from "../integers.ts";

const MODEXP_PRECOMPILE = 0x05n;
const KZG_PRECOMPILE = 0x0an;
const P256_PRECOMPILE = 0x100n;
/** Chains put their own precompiles at low addresses, where the state shows no code. */
const MAX_PRECOMPILE_ADDRESS = 0x1fffn;

interface WorkLimit {
  readonly unit: string;
  readonly maxCount: bigint;
  readonly countUnits: (data: Uint8Array) => bigint;
}

/** A precompile cannot pause. Each limit is under a second of work, and gas bounds the others to less. */
const WORK_LIMITS = new Map<bigint, WorkLimit>([
  [
    MODEXP_PRECOMPILE,
    {
      unit: "bytes in a MODEXP operand",
      maxCount: 1024n,
      countUnits: (data) =>
        selectMaximum(0n, ...[0, 32, 64].map((offset) => readInteger(data, offset, 32))),
    },
  ],
  [0x08n, createItemLimit("BN254 pairs", 192, 32n)],
  [
    0x09n,
    { unit: "BLAKE2F rounds", maxCount: 500_000n, countUnits: (data) => readInteger(data, 0, 4) },
  ],
  [0x0cn, createItemLimit("BLS12-381 points of G1", 160, 128n)],
  [0x0en, createItemLimit("BLS12-381 points of G2", 288, 32n)],
  [0x0fn, createItemLimit("BLS12-381 pairs", 384, 32n)],
]);

export function requireSupportedTarget(evm: EVM, message: Message): void {
  if (!message.to) return;
  const target: Address = message.codeAddress;
  const index = BigInt(target.toString());
  if (evm.getPrecompile(target) !== undefined) {
    if (index === KZG_PRECOMPILE)
      throw new ProviderError("unsupported_feature", "the call uses the KZG precompile");
    // Osaka itself fails a MODEXP above the same limit.
    if (index !== MODEXP_PRECOMPILE || !evm.common.isActivatedEIP(7823))
      requireBoundedWork(index, message.data);
    return;
  }
  // Libraries probe for P256VERIFY, and fall back where it is absent.
  if (index === 0n || index === P256_PRECOMPILE || message.data.length === 0) return;
  if (index > MAX_PRECOMPILE_ADDRESS) return;
  const text = `the call sends data to ${target}, which may be a precompile that Ethereum lacks`;
  throw new ProviderError("unsupported_feature", text);
}

function requireBoundedWork(index: bigint, data: Uint8Array): void {
  const limit = WORK_LIMITS.get(index);
  const count = limit?.countUnits(data) ?? 0n;
  if (!limit || count <= limit.maxCount) return;
  const message = `the call passes ${count} ${limit.unit} to a precompile, and the limit is ${limit.maxCount}`;
  throw new ProviderError("limit_exceeded", message);
}

function createItemLimit(unit: string, itemSize: number, maxCount: bigint): WorkLimit {
  return { unit, maxCount, countUnits: (data) => BigInt(Math.floor(data.length / itemSize)) };
}

function readInteger(data: Uint8Array, offset: number, size: number): bigint {
  return bytesToBigInt(setLengthRight(data.subarray(offset, offset + size), size));
}
