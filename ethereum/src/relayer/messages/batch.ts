/** Chooses the messages of one transaction, and arranges their proofs. It has no I/O. */
import { type Hex, size } from "viem";
import type { CallSize, Message } from "./message.ts";

/** A header costs about a sixteenth of a finality proof. */
const MAX_LINKED_HEADER_COUNT = 16n;
/** Transaction pools refuse more than 128 KiB. */
const MAX_BATCH_SIZE = 110_000;

// Upper bounds, which only size a batch. The transaction's gas limit comes from an estimate.
const SEGMENT_COST: Cost = { gas: 180_000, size: 700 };
const HEADER_COST: Cost = { gas: 30_000, size: 850 };
const RECEIPT_COST: Cost = { gas: 30_000, size: 200 };
const NODE_COST: Cost = { gas: 6000, size: 100 };
/** For calldata and decoding. */
const GAS_PER_BYTE = 60;
/** The gateway's part of a message that fails: a new word of the bitmap, its record and its event. */
const MESSAGE_GAS = 80_000;
/** A failure also copies, hashes and logs the payload. */
const FAILURE_GAS_PER_BYTE = 16;

export interface Cost {
  readonly gas: number;
  /** In bytes of calldata. */
  readonly size: number;
}

export interface Segment {
  readonly firstHeight: bigint;
  /** In ascending order. The certificate of the last one authenticates the segment. */
  readonly messages: Message[];
}

/** Returns the most gas that the call of the recipient, and its failure, can take. */
export function computeCallGas({ gasLimit, payloadSize }: CallSize): number {
  return Math.ceil((gasLimit * 64) / 63) + MESSAGE_GAS + FAILURE_GAS_PER_BYTE * payloadSize;
}

/**
 * Returns why `message` is too expensive, if it is. The messages of one receipt share the cost of
 * its proof, but only those that stay within `maxMessageGas`, since the others are not delivered.
 */
export function describeExcess(message: Message, maxMessageGas: number): string | undefined {
  const { gas, size: proofSize } = computeCost(message);
  if (proofSize > MAX_BATCH_SIZE)
    return `its proof has ${proofSize} bytes, and the limit is ${MAX_BATCH_SIZE}`;
  const proofGas = gas - computeCallGas(message);
  const addShare = (callGas: number, count: number): number =>
    callGas + Math.ceil(proofGas / count);
  const sharerCount = message.sharers
    .map(computeCallGas)
    .sort((left, right) => left - right)
    .reduce(
      (count, callGas, index) => (addShare(callGas, index + 1) > maxMessageGas ? count : index + 1),
      1,
    );
  const sharedGas = addShare(computeCallGas(message), sharerCount);
  if (sharedGas > maxMessageGas)
    return `it can take ${sharedGas} gas, and --max-message-gas is ${maxMessageGas}`;
  return undefined;
}

/** Returns the most gas that a batch of only `message` can take. */
export function computeMessageGas(message: Message): number {
  return computeCost(message).gas;
}

/** Returns the longest prefix of `messages` that fits in `maxGas`, but at least the first one. */
export function selectBatch(messages: readonly Message[], maxGas: number): Message[] {
  let total: Cost = { gas: 0, size: 0 };
  const batch: Message[] = [];
  for (const message of messages) {
    total = addCosts(total, computeCost(message, batch.at(-1)));
    if (batch.length > 0 && (total.gas > maxGas || total.size > MAX_BATCH_SIZE)) break;
    batch.push(message);
  }
  return batch;
}

/** Keeps the order of `messages`. */
export function splitSegments(messages: readonly Message[]): Segment[] {
  const segments: Segment[] = [];
  for (const [index, message] of messages.entries()) {
    if (isLinked(message, messages[index - 1])) segments.at(-1)?.messages.push(message);
    else segments.push({ firstHeight: message.proof.height, messages: [message] });
  }
  return segments;
}

/** Returns the gateway's `SegmentProof`. `headers` has each height from `firstHeight`. */
export function encodeSegment({ firstHeight, messages }: Segment, headers: readonly Hex[]) {
  type ReceiptProof = { transactionIndex: bigint; nodes: Hex[]; receiptLogIndices: bigint[] };
  const blocks = headers.map((header) => ({ header, receipts: [] as ReceiptProof[] }));
  for (const { proof } of messages) {
    const { receipts } = blocks[Number(proof.height - firstHeight)] as (typeof blocks)[number];
    const { transactionIndex, receiptProof: nodes, receiptLogIndex } = proof;
    if (receipts.at(-1)?.transactionIndex !== transactionIndex)
      receipts.push({ transactionIndex, nodes, receiptLogIndices: [] });
    receipts.at(-1)?.receiptLogIndices.push(receiptLogIndex);
  }
  const { certifiedHeight, proof } = messages.at(-1) as Message;
  return { height: certifiedHeight, finalityProof: proof.finalityProof, blocks };
}

function isLinked({ proof }: Message, previous: Message | undefined): previous is Message {
  if (!previous || proof.height < previous.proof.height) return false;
  return proof.height - previous.certifiedHeight <= MAX_LINKED_HEADER_COUNT;
}

/** Returns what `message` adds to a batch that ends with `previous`. */
function computeCost(message: Message, previous?: Message): Cost {
  const { height, transactionIndex, receiptProof } = message.proof;
  const costs = [{ gas: computeCallGas(message), size: 32 }];
  if (previous?.proof.height !== height || previous.proof.transactionIndex !== transactionIndex) {
    const byteCount = receiptProof.reduce((sum, node) => sum + size(node), 0);
    const byteCost = { gas: GAS_PER_BYTE * byteCount, size: byteCount };
    costs.push(RECEIPT_COST, byteCost, ...receiptProof.map(() => NODE_COST));
  }
  const hasLink = isLinked(message, previous);
  const headerCount = Number(
    message.certifiedHeight - (hasLink ? previous.certifiedHeight : height - 1n),
  );
  costs.push({ gas: headerCount * HEADER_COST.gas, size: headerCount * HEADER_COST.size });
  if (!hasLink) costs.push(SEGMENT_COST);
  return costs.reduce(addCosts);
}

function addCosts(left: Cost, right: Cost): Cost {
  return { gas: left.gas + right.gas, size: left.size + right.size };
}
