/** The proof of one log, for a contract on another chain. */
import { encodeCertificateArguments } from "pelagic-client";
import { type Hex, toHex } from "./codec.ts";
import { ProviderError } from "./errors.ts";
import type { FinalChain } from "./final-chain.ts";
import { formatLogs, type Receipt, type RpcLog } from "./receipt.ts";
import { buildListTrie } from "./trie.ts";

export interface LogProof {
  readonly height: bigint;
  /** The two arguments of the contracts' `verifyCertificate` and `submitCertificate`. */
  readonly certificate: Hex;
  readonly points: Hex;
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

export async function proveLog(
  { transactions, headers, blocks }: FinalChain,
  hash: Hex,
  logIndex: bigint,
): Promise<LogProof> {
  const lookup = await transactions.lookUpHash(hash);
  if (lookup.status !== "final") {
    const reason = lookup.status === "pending" ? "not_final" : "transaction_replaced";
    throw new ProviderError(reason, `transaction ${hash} is ${lookup.status}`);
  }
  const { header, index } = lookup.inclusion;
  const [receipts, { encoded }] = await Promise.all([
    blocks.listReceipts(header),
    headers.getCertificate(header.height),
  ]);
  const receipt = receipts[index] as Receipt;
  const { firstLogIndex, logs } = receipt;
  const receiptLogIndex = logIndex - BigInt(firstLogIndex);
  const log = formatLogs(lookup.inclusion, receipt)[Number(receiptLogIndex)];
  if (!log) {
    const range = `the logs ${firstLogIndex} to ${firstLogIndex + logs.length - 1} of its block`;
    const message = `logIndex is ${logIndex}, but transaction ${hash} has ${logs.length ? range : "no logs"}`;
    throw new ProviderError("invalid_params", message);
  }
  const [certificate, points] = encodeCertificateArguments(encoded);
  const { proof } = buildListTrie(
    receipts.map((item) => item.encoded),
    index,
  );
  return {
    height: header.height,
    certificate,
    points,
    header: toHex(header.encoded),
    transactionIndex: BigInt(index),
    receiptProof: proof.map(toHex),
    receiptLogIndex,
    log,
  };
}
