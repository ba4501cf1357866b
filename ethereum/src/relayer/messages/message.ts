/** A final `MessageSent` log with its proof. */
import { PelagicGateway } from "pelagic-contracts";
import type { LogProof } from "pelagic-provider";
import {
  type Address,
  decodeEventLog,
  encodeEventTopics,
  encodeFunctionData,
  type Hash,
  type Hex,
  size,
  slice,
} from "viem";

const { abi } = PelagicGateway;
/** The gateway's `DEFAULT_GAS_LIMIT`. */
const DEFAULT_GAS_LIMIT = 200_000;

export const MESSAGE_TOPICS = encodeEventTopics({ abi, eventName: "MessageSent" });

export interface Message {
  readonly sendId: Hash;
  readonly nonce: number;
  /** In lower case. */
  readonly sender: Address;
  /** The gas that the gateway gives the recipient. */
  readonly gasLimit: number;
  readonly payloadSize: number;
  readonly proof: LogProof;
  /** The height of the proof's certificate: that of the log, or the anchor's higher `first_height`. */
  readonly certifiedHeight: bigint;
  /** The messages that this sender sent in the same transaction, with this one. */
  readonly sharers: readonly CallSize[];
}

/** What determines the gas of the recipient's call. */
export type CallSize = Pick<Message, "gasLimit" | "payloadSize">;

export function getNonce({ log }: LogProof): number {
  return Number(slice(log.topics[1] as Hash, -8));
}

/** `proofs` are of one block, and include no repetition. */
export function decodeMessages(proofs: readonly LogProof[], certifiedHeight: bigint): Message[] {
  const groups = new Map<string, CallSize[]>();
  return proofs.map(decodeMessage).map((message) => {
    const key = `${message.proof.transactionIndex}:${message.sender}`;
    const sharers = groups.get(key) ?? [];
    groups.set(key, sharers);
    sharers.push({ gasLimit: message.gasLimit, payloadSize: message.payloadSize });
    return { ...message, certifiedHeight, sharers };
  });
}

/** Returns the calldata of the destination's `retryMessage`. */
export function encodeRetry({ proof, gasLimit }: Message): Hex {
  const { sendId, sender, recipient, payload } = decodeLog(proof);
  const args = [sendId, sender, slice(recipient, -20), payload, BigInt(gasLimit)] as const;
  return encodeFunctionData({ abi, functionName: "retryMessage", args });
}

function decodeLog({ log: { data, topics } }: LogProof) {
  return decodeEventLog({ abi, eventName: "MessageSent", data, topics: topics as [Hex, ...Hex[]] })
    .args;
}

function decodeMessage(proof: LogProof): Omit<Message, "certifiedHeight" | "sharers"> {
  const args = decodeLog(proof);
  const [attribute] = args.attributes;
  return {
    sendId: args.sendId,
    nonce: getNonce(proof),
    sender: slice(args.sender, -20),
    gasLimit: Math.max(attribute ? Number(slice(attribute, 4)) : 0, DEFAULT_GAS_LIMIT),
    payloadSize: size(args.payload),
    proof,
  };
}
