import type { PelagicClient } from "pelagic-client";
import { FinalBlocks } from "./blocks.ts";
import { type ChainOptions, ChainRules } from "./chain-rules.ts";
import { FinalHeaders } from "./headers.ts";
import { RpcClient, type RpcOptions } from "./rpc.ts";
import { FinalState } from "./state.ts";
import { TransactionTracker } from "./transactions.ts";

/** The verified views of one chain, and the untrusted server behind them. */
export interface FinalChain {
  readonly rpc: RpcClient;
  readonly headers: FinalHeaders;
  readonly blocks: FinalBlocks;
  readonly state: FinalState;
  readonly rules: ChainRules;
  readonly transactions: TransactionTracker;
}

export function createFinalChain(
  client: PelagicClient,
  options: RpcOptions & ChainOptions,
): FinalChain {
  const rpc = new RpcClient(options);
  const headers = new FinalHeaders(client, rpc);
  const blocks = new FinalBlocks(rpc);
  const state = new FinalState(rpc);
  const rules = new ChainRules(headers, blocks, client.anchor.chainId, options);
  const transactions = new TransactionTracker(rpc, headers, blocks, state);
  return { rpc, headers, blocks, state, rules, transactions };
}
