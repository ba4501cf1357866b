/** Which messages the operator pays for, in a first delivery or a retry. */
import type { Address } from "viem";
import { describeExcess } from "./batch.ts";
import type { Message } from "./message.ts";

export interface DeliveryPolicy {
  /** The contracts whose messages are delivered. Default: all. */
  readonly sender?: readonly Address[];
  readonly maxMessageGas: number;
  readonly dailyBudgetPercent: number;
}

/** Returns why `policy` excludes `message`, if it does. */
export function describeExclusion(message: Message, policy: DeliveryPolicy): string | undefined {
  return policy.sender && !policy.sender.some((address) => address.toLowerCase() === message.sender)
    ? `${message.sender} is no --sender`
    : describeExcess(message, policy.maxMessageGas);
}
