/** `eth_call` and `eth_estimateGas`. This module is loaded on first use, since the EVM is large. */

import type { CallRequest } from "../call-request.ts";
import type { Fork } from "../chain-rules.ts";
import type { Hex } from "../codec.ts";
import { ProviderError } from "../errors.ts";
import type { FinalChain } from "../final-chain.ts";
import type { Header } from "../header.ts";
import { selectMaximum, selectMinimum } from "../integers.ts";
import { TimeSlice } from "../scheduling.ts";
import { StateReader } from "./call-state.ts";
import { type CallContext, executeTransaction, type Outcome } from "./execution.ts";

/** geth's default limit. */
const MAX_GAS = 50_000_000n;
const TIMEOUT_MS = 30_000;
/** An estimate exceeds the least sufficient gas by at most its 64th part. */
const ESTIMATE_TOLERANCE_DIVISOR = 64n;
const CALL_STIPEND = 2300n;

export async function runCall(
  chain: FinalChain,
  header: Header,
  request: CallRequest,
): Promise<Hex> {
  const [context, forks, gasLimit] = await prepareCall(chain, header, request);
  const outcomes = await executeInEachFork(context, forks, gasLimit);
  requireAgreement(header, outcomes, ({ failure, output }) => `${failure}:${output}`);
  return requireSuccess(outcomes[0] as Outcome).output;
}

/** Returns a gas limit with which the transaction succeeds in each possible fork. */
export async function estimateGas(
  chain: FinalChain,
  header: Header,
  request: CallRequest,
): Promise<bigint> {
  const [context, forks, gasLimit] = await prepareCall(chain, header, request);
  const outcomes = await executeInEachFork(context, forks, gasLimit);
  requireAgreement(header, outcomes, ({ failure, output }) => failure && `${failure}:${output}`);
  const gasUsed = selectMaximum(0n, ...outcomes.map((outcome) => requireSuccess(outcome).gasUsed));
  // Most transactions need what they use, or also the 64th part that a call withholds (EIP-150).
  const guesses = [gasUsed, ((gasUsed + CALL_STIPEND) * 64n) / 63n];
  let [insufficient, sufficient] = [gasUsed - 1n, gasLimit];
  while (sufficient - insufficient > sufficient / ESTIMATE_TOLERANCE_DIVISOR) {
    const midpoint = selectMinimum((insufficient + sufficient) / 2n, 2n * insufficient);
    const trialGas = selectMinimum(guesses.shift() ?? midpoint, sufficient - 1n);
    const trials = await executeInEachFork(context, forks, trialGas);
    if (trials.some(({ failure }) => failure)) insufficient = trialGas;
    else sufficient = trialGas;
  }
  return sufficient;
}

async function prepareCall(
  { rpc, headers, state, rules }: FinalChain,
  header: Header,
  request: CallRequest,
): Promise<[CallContext, Fork[], gasLimit: bigint]> {
  const deadlineMs = performance.now() + TIMEOUT_MS;
  const forks = rules.listForks(header);
  if (request.chainId !== undefined && request.chainId !== (await rules.getChainId())) {
    const message = `call.chainId is ${request.chainId}, expected ${await rules.getChainId()}`;
    throw new ProviderError("invalid_params", message);
  }
  const [account] = await Promise.all([
    state.getAccount(header, request.from),
    request.to && state.getCode(header, request.to),
  ]);
  const context: CallContext = {
    request,
    headers,
    reader: new StateReader(rpc, state, header, request),
    getChainId: () => rules.getChainId(),
    timeSlice: new TimeSlice(),
    requireTime() {
      if (performance.now() < deadlineMs) return;
      throw new ProviderError("limit_exceeded", `the call takes more than ${TIMEOUT_MS} ms`);
    },
  };
  return [context, forks, selectGasLimit(header, request, BigInt(account.balance))];
}

/** Returns the requested gas, or else as much as fits in a block and `balance` pays for. */
function selectGasLimit({ fields }: Header, request: CallRequest, balance: bigint): bigint {
  const { from, gas, value, maxFeePerGas } = request;
  if (gas !== undefined && gas > MAX_GAS)
    throw new ProviderError("limit_exceeded", `call.gas is ${gas}, and the limit is ${MAX_GAS}`);
  const cost = value + (gas ?? 21_000n) * maxFeePerGas;
  if (balance < cost) {
    const message = `insufficient funds for gas * price + value: ${from} has ${balance}, and needs ${cost}`;
    throw new ProviderError("execution_failed", message);
  }
  const affordableGas = maxFeePerGas === 0n ? MAX_GAS : (balance - value) / maxFeePerGas;
  return gas ?? selectMinimum(BigInt(fields.gasLimit), MAX_GAS, affordableGas);
}

async function executeInEachFork(
  context: CallContext,
  forks: readonly Fork[],
  gasLimit: bigint,
): Promise<Outcome[]> {
  const outcomes: Outcome[] = [];
  for (const fork of forks) outcomes.push(await executeTransaction(context, fork, gasLimit));
  return outcomes;
}

function requireAgreement(
  { height }: Header,
  outcomes: readonly Outcome[],
  summarizeOutcome: (outcome: Outcome) => unknown,
): void {
  if (new Set(outcomes.map(summarizeOutcome)).size === 1) return;
  throw new ProviderError(
    "fork_unknown",
    `the result differs between Prague and Osaka, and block ${height} may be of either; set osakaTime (the proxy's --osaka-time)`,
  );
}

function requireSuccess(outcome: Outcome): Outcome {
  const { failure, output } = outcome;
  if (failure === undefined) return outcome;
  if (failure !== "revert") throw new ProviderError("execution_failed", failure);
  throw new ProviderError("execution_reverted", "execution reverted", { data: output });
}
