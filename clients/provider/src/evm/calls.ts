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
import { fetchServerOutcome } from "./server-check.ts";

/** geth's default limit. */
const MAX_GAS = 50_000_000n;
/** EIP-7825. */
const MAX_OSAKA_TRANSACTION_GAS = 1n << 24n;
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
  await requireServerOutcome(chain, context, forks, gasLimit, outcomes);
  return requireSuccess(outcomes[0] as Outcome).output;
}

/** Returns a gas limit with which the transaction succeeds in each possible fork. */
export async function estimateGas(
  chain: FinalChain,
  header: Header,
  request: CallRequest,
): Promise<bigint> {
  const [context, forks, callGas] = await prepareCall(chain, header, request);
  const blockGas = selectMinimum(callGas, request.gas ?? BigInt(header.fields.gasLimit));
  const gasLimit = forks.includes("osaka")
    ? selectMinimum(blockGas, MAX_OSAKA_TRANSACTION_GAS)
    : blockGas;
  let outcomes = await executeInEachFork(context, forks, gasLimit);
  if (outcomes.some(({ failure }) => failure)) {
    // Under Prague, the transaction may succeed with more gas.
    const uncapped =
      gasLimit < blockGas ? await executeInEachFork(context, forks.slice(0, -1), blockGas) : [];
    requireAgreement(
      header,
      [...outcomes, ...uncapped],
      ({ failure, output }) => `${failure}:${output}`,
    );
    await requireServerOutcome(chain, context, forks, gasLimit, outcomes);
  }
  const gasUsed = selectMaximum(0n, ...outcomes.map((outcome) => requireSuccess(outcome).gasUsed));
  // Most transactions need what they use, or also the 64th part that a call withholds (EIP-150).
  const guesses = [gasUsed, ((gasUsed + CALL_STIPEND) * 64n) / 63n];
  let [insufficient, sufficient] = [gasUsed - 1n, gasLimit];
  while (sufficient - insufficient > sufficient / ESTIMATE_TOLERANCE_DIVISOR) {
    const midpoint = selectMinimum((insufficient + sufficient) / 2n, 2n * insufficient);
    const trialGas = selectMinimum(guesses.shift() ?? midpoint, sufficient - 1n);
    const trials = await executeInEachFork(context, forks, trialGas);
    if (trials.some(({ failure }) => failure)) insufficient = trialGas;
    else [sufficient, outcomes] = [trialGas, trials];
  }
  await requireServerOutcome(chain, context, forks, sufficient, outcomes);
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
    baseFee: BigInt(header.fields.baseFeePerGas ?? 0),
    timeSlice: new TimeSlice(),
    requireTime() {
      if (performance.now() < deadlineMs) return;
      throw new ProviderError("limit_exceeded", `the call takes more than ${TIMEOUT_MS} ms`);
    },
  };
  return [context, forks, selectGasLimit(request, BigInt(account.balance))];
}

/** Returns the requested gas, or else as much as `balance` pays for. */
function selectGasLimit(request: CallRequest, balance: bigint): bigint {
  const { from, gas, value, maxFeePerGas } = request;
  if (gas !== undefined && gas > MAX_GAS)
    throw new ProviderError("limit_exceeded", `call.gas is ${gas}, and the limit is ${MAX_GAS}`);
  const cost = value + (gas ?? 21_000n) * maxFeePerGas;
  if (balance < cost) {
    const message = `insufficient funds for gas * price + value: ${from} has ${balance}, and needs ${cost}`;
    throw new ProviderError("execution_failed", message);
  }
  const affordableGas = maxFeePerGas === 0n ? MAX_GAS : (balance - value) / maxFeePerGas;
  return gas ?? selectMinimum(MAX_GAS, affordableGas);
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

/** Throws unless the server's execution with `gasLimit` has one of `outcomes`, which are those of `forks`. */
async function requireServerOutcome(
  { rpc }: FinalChain,
  context: CallContext,
  forks: readonly Fork[],
  gasLimit: bigint,
  outcomes: readonly Outcome[],
): Promise<void> {
  const { request, reader } = context;
  const { header } = reader;
  const isExpected = await fetchServerOutcome(
    rpc,
    header,
    request,
    gasLimit,
    outcomes[0] as Outcome,
  );
  if (outcomes.some(isExpected)) return;
  // Nodes run a call without fees on a base fee of 0.
  if (
    request.maxFeePerGas === 0n &&
    (await executeInEachFork({ ...context, baseFee: 0n }, forks, gasLimit)).some(isExpected)
  ) {
    if (!outcomes.some(({ hasReadGasPrice }) => hasReadGasPrice)) return;
    // No transaction has a gas price of 0 beside the real base fee, so `outcomes` are impossible.
    throw new ProviderError(
      "invalid_params",
      "the call reads GASPRICE and depends on BASEFEE, which the RPC server sets to 0 in a call without fees; set call.maxFeePerGas",
    );
  }
  throw new ProviderError(
    "verification_failed",
    `the RPC server's outcome of the call in block ${header.height} differs from that by the rules of ${forks.join(" or ")}: the chain has other rules, or the server is dishonest`,
  );
}

function requireSuccess(outcome: Outcome): Outcome {
  const { failure, output } = outcome;
  if (failure === undefined) return outcome;
  if (failure !== "revert") throw new ProviderError("execution_failed", failure);
  throw new ProviderError("execution_reverted", "execution reverted", { data: output });
}
