/** Fee suggestions, computed from final blocks. A server's suggestion could drain an account. */

import type { FinalBlocks } from "./blocks.ts";
import type { Header } from "./header.ts";
import type { FinalHeaders } from "./headers.ts";
import { selectMinimum } from "./integers.ts";

const GWEI = 10n ** 9n;
const SEARCHED_BLOCK_COUNT = 20n;
/** No further block is read once there are this many samples. */
const SUFFICIENT_SAMPLE_COUNT = 20;
/** Joins the samples, so that one transaction on an idle chain cannot raise the median. */
const DEFAULT_PRIORITY_FEE = GWEI;
const MAX_PRIORITY_FEE = 500n * GWEI;

/** Returns the lower median of the positive priority fees of recent transactions. */
export async function suggestPriorityFee(
  headers: FinalHeaders,
  blocks: FinalBlocks,
  latest: Header,
): Promise<bigint> {
  const fees = [DEFAULT_PRIORITY_FEE];
  for await (const header of headers.iterateHeaders(latest, SEARCHED_BLOCK_COUNT)) {
    for (const { transaction } of await blocks.listInclusions(header)) {
      const fee = transaction.computeGasPrice(header) - getBaseFee(header);
      if (fee > 0n) fees.push(selectMinimum(fee, MAX_PRIORITY_FEE));
    }
    if (fees.length > SUFFICIENT_SAMPLE_COUNT) break;
  }
  return fees.sort((left, right) => Number(left - right))[(fees.length - 1) >> 1] as bigint;
}

/** Allows for one rise of the base fee, by the eighth that EIP-1559 permits. */
export function suggestGasPrice(latest: Header, priorityFee: bigint): bigint {
  return (getBaseFee(latest) * 9n + 7n) / 8n + priorityFee;
}

function getBaseFee({ fields }: Header): bigint {
  return BigInt(fields.baseFeePerGas ?? 0);
}
