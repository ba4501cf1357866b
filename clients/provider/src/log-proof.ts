/** Proofs of logs, for a contract on another chain. */
import { encodeCertificateArguments } from "pelagic-client";
import { type Hex, toHex } from "./codec.ts";
import { ProviderError } from "./errors.ts";
import type { FinalChain } from "./final-chain.ts";
import type { Header } from "./header.ts";
import { formatLogs, type Receipt, type RpcLog } from "./receipt.ts";
import { buildListTrie } from "./trie.ts";

/** Of a compressed point. */
const POINT_DIGIT_COUNT = 96;

export interface LogProof {
  readonly height: bigint;
  /** The final certificate, as the arguments of `verifyCertificate` and `submitCertificate`. */
  readonly certificate: Hex;
  readonly points: Hex;
  /** The argument of `verifyFinality`, which costs less gas. */
  readonly finalityProof: Hex;
  /** The RLP header. Its Keccak-256 hash is the certified block hash. */
  readonly header: Hex;
  /** Its RLP encoding is the receipt's key in the trie. */
  readonly transactionIndex: bigint;
  /** The RLP nodes from the header's `receiptsRoot` to the receipt. */
  readonly receiptProof: Hex[];
  /** The index of the log in its receipt, whereas `log.logIndex` counts through the block. */
  readonly receiptLogIndex: bigint;
  readonly log: RpcLog;
}

export async function proveLog(chain: FinalChain, hash: Hex, logIndex: bigint): Promise<LogProof> {
  const lookup = await chain.transactions.lookUpHash(hash);
  if (lookup.status !== "final") {
    const reason = lookup.status === "pending" ? "not_final" : "transaction_replaced";
    throw new ProviderError(reason, `transaction ${hash} is ${lookup.status}`);
  }
  const { header, index } = lookup.inclusion;
  const receipt = (await chain.blocks.listReceipts(header))[index] as Receipt;
  const { firstLogIndex, logs } = receipt;
  const log = formatLogs(lookup.inclusion, receipt)[Number(logIndex) - firstLogIndex];
  if (!log) {
    const range = `the logs ${firstLogIndex} to ${firstLogIndex + logs.length - 1} of its block`;
    const message = `logIndex is ${logIndex}, but transaction ${hash} has ${logs.length ? range : "no logs"}`;
    throw new ProviderError("invalid_params", message);
  }
  return (await proveBlockLogs(chain, header, [log]))[0] as LogProof;
}

/** Proves verified `logs` of one block. It builds the trie once, and proofs share their strings. */
export async function proveBlockLogs(
  { headers, blocks }: FinalChain,
  header: Header,
  logs: readonly RpcLog[],
  certifiedHeight = header.height,
): Promise<LogProof[]> {
  if (certifiedHeight < header.height) {
    const message = `certifiedHeight is ${certifiedHeight}, expected at least ${header.height}`;
    throw new ProviderError("invalid_params", message);
  }
  if (logs.length === 0) return [];
  const [receipts, { encoded }] = await Promise.all([
    blocks.listReceipts(header),
    headers.getCertificate(certifiedHeight),
  ]);
  const [certificate, points] = encodeCertificateArguments(encoded, { includeReceipt: true });
  const block = {
    height: header.height,
    certificate,
    points,
    finalityProof: encodeFinalityProof(certificate, points),
    header: toHex(header.encoded),
  };
  const { proofs } = buildListTrie(
    receipts.map((receipt) => receipt.encoded),
    logs.map((log) => Number(log.transactionIndex)),
  );
  const receiptProofs = new Map(Array.from(proofs, ([index, nodes]) => [index, nodes.map(toHex)]));
  return logs.map((log) => {
    const index = Number(log.transactionIndex);
    return {
      ...block,
      transactionIndex: BigInt(index),
      receiptProof: receiptProofs.get(index) as Hex[],
      receiptLogIndex: BigInt(Number(log.logIndex) - (receipts[index] as Receipt).firstLogIndex),
      log,
    };
  });
}

/** Omits the signature from both arguments of a final certificate, and joins the rest. */
export function encodeFinalityProof(certificate: Hex, points: Hex): Hex {
  const body = certificate.slice(2, -2 * POINT_DIGIT_COUNT);
  return `0x${body}${certificate.slice(-POINT_DIGIT_COUNT)}${points.slice(-2 * POINT_DIGIT_COUNT)}`;
}
