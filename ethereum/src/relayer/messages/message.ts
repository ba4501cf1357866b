/** A final `MessageSent` log with its proof. */
import { PelagicGateway } from "pelagic-contracts";
import type { LogProof } from "pelagic-provider";
import { type Address, decodeEventLog, encodeEventTopics, type Hash, type Hex, slice } from "viem";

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
  readonly proof: LogProof;
  /** How many messages of this sender its transaction has. */
  readonly sharerCount: number;
}

/** `proofs` are of one block. */
export function decodeMessages(proofs: readonly LogProof[]): Message[] {
  const messages = proofs.map(decodeMessage);
  const formatKey = ({ proof, sender }: Omit<Message, "sharerCount">): string =>
    `${proof.transactionIndex}:${sender}`;
  const counts = new Map<string, number>();
  for (const key of messages.map(formatKey)) counts.set(key, (counts.get(key) ?? 0) + 1);
  return messages.map((item) => ({ ...item, sharerCount: counts.get(formatKey(item)) as number }));
}

function decodeMessage(proof: LogProof): Omit<Message, "sharerCount"> {
  const { data, topics } = proof.log;
  const { args } = decodeEventLog({
    abi,
    eventName: "MessageSent",
    data,
    topics: topics as [Hex, ...Hex[]],
  });
  const [attribute] = args.attributes;
  return {
    sendId: args.sendId,
    nonce: Number(slice(args.sendId, -8)),
    sender: slice(args.sender, -20),
    gasLimit: Math.max(attribute ? Number(slice(attribute, 4)) : 0, DEFAULT_GAS_LIMIT),
    proof,
  };
}
