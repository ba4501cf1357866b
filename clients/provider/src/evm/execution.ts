/** Executes one transaction on proved state, by the rules of one fork. */

import { createCustomCommon, Mainnet } from "@ethereumjs/common";
import { createEVM, type EVM, type EVMOpts, type Message } from "@ethereumjs/evm";
import { Account, createAddressFromString } from "@ethereumjs/util";
import type { CallRequest } from "../call-request.ts";
import type { Fork } from "../chain-rules.ts";
import { type Hex, toBytes, toHex } from "../codec.ts";
import { ProviderError } from "../errors.ts";
import type { Header } from "../header.ts";
import type { FinalHeaders } from "../headers.ts";
import { selectMaximum, selectMinimum } from "../integers.ts";
import type { TimeSlice } from "../scheduling.ts";
import { type Authorization, recoverAuthority } from "../transaction.ts";
import { CallState, type StateReader } from "./call-state.ts";
import { requireSupportedTarget } from "./precompile-limits.ts";

const JUMPDEST = 0x5b;
const GASPRICE = 0x3a;
const CHAINID = 0x46;
const DELEGATION_PREFIX = "0xef0100";

export interface CallContext {
  readonly request: CallRequest;
  readonly reader: StateReader;
  readonly headers: FinalHeaders;
  /** Called only if the execution depends on the chain id, which may be unknown. */
  readonly getChainId: () => Promise<bigint>;
  /** The result of `BASEFEE`. */
  readonly baseFee: bigint;
  readonly timeSlice: TimeSlice;
  /** Throws if the request has taken too long. */
  readonly requireTime: () => void;
}

export interface Outcome {
  /** The EVM's name of the failure, or undefined on success. */
  readonly failure: string | undefined;
  readonly output: Hex;
  /** The gas that was needed before refunds. */
  readonly gasUsed: bigint;
  readonly hasReadGasPrice?: boolean;
}

export async function executeTransaction(
  context: CallContext,
  fork: Fork,
  gasLimit: bigint,
): Promise<Outcome> {
  const { request, reader, baseFee } = context;
  const state = new CallState(reader);
  const tippedPrice = baseFee + request.maxPriorityFeePerGas;
  const gasPrice = selectMinimum(tippedPrice, request.maxFeePerGas);
  let hasReadGasPrice = false;
  const evm = await createMachine(context, fork, state, () => {
    hasReadGasPrice = true;
    return gasPrice;
  });
  const [intrinsicGas, floorGas] = computeIntrinsicGas(request, evm);
  if (gasLimit < intrinsicGas || gasLimit < floorGas)
    return { failure: "intrinsic gas too low", output: "0x", gasUsed: gasLimit };

  const caller = createAddressFromString(request.from);
  const account = (await state.getAccount(caller)) ?? new Account();
  account.balance -= gasLimit * gasPrice;
  account.nonce++;
  await state.putAccount(caller, account);
  warmAccessList(evm, request, reader.header);
  for (const authorization of request.authorizationList)
    await applyAuthorization(context, evm, authorization);

  const { execResult } = await evm.runCall({
    block: { header: createBlockHeader(reader.header, baseFee) },
    caller,
    to: request.to ? createAddressFromString(request.to) : undefined,
    data: toBytes(request.data),
    value: request.value,
    gasLimit: gasLimit - intrinsicGas,
    gasPrice,
    blobVersionedHashes: request.blobVersionedHashes,
    skipNonceIncrement: true,
  });
  if (state.failure) throw state.failure;
  const gasUsed = intrinsicGas + execResult.executionGasUsed;
  return {
    failure: execResult.exceptionError?.error,
    output: toHex(execResult.returnValue),
    gasUsed: selectMaximum(gasUsed, floorGas),
    hasReadGasPrice,
  };
}

async function createMachine(
  context: CallContext,
  fork: Fork,
  state: CallState,
  readGasPrice: () => bigint,
): Promise<EVM> {
  const pauseExecution = (): Promise<void> => {
    context.requireTime();
    return context.timeSlice.yieldIfExpired();
  };
  const blockchain: EVMOpts["blockchain"] = {
    async getBlock(height) {
      const { parentHash } = (await context.headers.getHeader(BigInt(height) + 1n)).fields;
      return { hash: () => toBytes(parentHash) };
    },
    putBlock: async () => {},
    shallowCopy: () => blockchain as never,
  };
  const evm = await createEVM({
    common: createCustomCommon({}, Mainnet, { hardfork: fork }),
    stateManager: state,
    blockchain,
    customOpcodes: [
      // Every loop passes a JUMPDEST.
      { opcode: JUMPDEST, opcodeName: "JUMPDEST", baseFee: 1, logicFunction: pauseExecution },
      {
        opcode: GASPRICE,
        opcodeName: "GASPRICE",
        baseFee: 2,
        logicFunction: ({ stack }) => stack.push(readGasPrice()),
      },
      {
        opcode: CHAINID,
        opcodeName: "CHAINID",
        baseFee: 2,
        logicFunction: async ({ stack }) => stack.push(await context.getChainId()),
      },
    ],
  });
  // Every slow opcode has a dynamic cost, and the library's only other hook slows each step.
  // biome-ignore lint/complexity/useLiteralKeys: The property is protected.
  for (const entry of new Set(evm["_opcodeMap"])) {
    const { gasHandler } = entry;
    entry.gasHandler = async (...parameters) => {
      await pauseExecution();
      return gasHandler(...parameters);
    };
  }
  evm.events.on("beforeMessage", (message: Message) => requireSupportedTarget(evm, message));
  return evm;
}

/** Returns the gas that is charged before the execution, and the least that is charged in all. */
function computeIntrinsicGas(request: CallRequest, { common }: EVM): [bigint, bigint] {
  const data = toBytes(request.data);
  const tokenCount = data.reduce((count, byte) => count + (byte === 0 ? 1 : 4), 0);
  let gas = 21_000 + 4 * tokenCount + 25_000 * request.authorizationList.length;
  if (!request.to) gas += 32_000;
  if (!request.to && common.isActivatedEIP(3860)) gas += 2 * Math.ceil(data.length / 32);
  for (const { storageKeys } of request.accessList) gas += 2400 + 1900 * storageKeys.length;
  return [BigInt(gas), BigInt(common.isActivatedEIP(7623) ? 21_000 + 10 * tokenCount : 0)];
}

/** EIP-2929, EIP-2930 and EIP-3651. */
function warmAccessList(evm: EVM, { from, to, accessList }: CallRequest, header: Header): void {
  const addresses = [from, to ?? from, ...evm.precompiles.keys()];
  if (evm.common.isActivatedEIP(3651)) addresses.push(header.fields.miner);
  for (const address of addresses) evm.journal.addAlwaysWarmAddress(address);
  for (const { address, storageKeys } of accessList) {
    evm.journal.addAlwaysWarmAddress(address);
    for (const slot of storageKeys) evm.journal.addAlwaysWarmSlot(address, slot);
  }
}

/** EIP-7702, which skips an invalid authorization. */
async function applyAuthorization(
  context: CallContext,
  { common, journal, stateManager }: EVM,
  authorization: Authorization,
): Promise<void> {
  if (!common.isActivatedEIP(7702))
    throw new ProviderError("invalid_params", "call.authorizationList needs Prague or later");
  await context.timeSlice.yieldIfExpired();
  const { chainId, address, nonce } = authorization;
  if (chainId !== "0x0" && BigInt(chainId) !== (await context.getChainId())) return;
  const signer = recoverAuthority(authorization);
  if (!signer) return;
  journal.addAlwaysWarmAddress(signer);
  const authority = createAddressFromString(signer);
  const account = (await stateManager.getAccount(authority)) ?? new Account();
  const code = toHex(await stateManager.getCode(authority));
  if ((code !== "0x" && !code.startsWith(DELEGATION_PREFIX)) || account.nonce !== BigInt(nonce))
    return;
  account.nonce++;
  await stateManager.putAccount(authority, account);
  const delegation: Hex = BigInt(address) === 0n ? "0x" : `${DELEGATION_PREFIX}${address.slice(2)}`;
  await stateManager.putCode(authority, toBytes(delegation));
}

function createBlockHeader({ height, fields }: Header, baseFeePerGas: bigint) {
  return {
    number: height,
    coinbase: createAddressFromString(fields.miner),
    timestamp: BigInt(fields.timestamp),
    difficulty: BigInt(fields.difficulty),
    prevRandao: toBytes(fields.mixHash),
    gasLimit: BigInt(fields.gasLimit),
    baseFeePerGas,
    getBlobGasPrice(): bigint {
      if (fields.excessBlobGas === "0x0") return 1n;
      const message = "the call reads BLOBBASEFEE, which depends on the chain's blob schedule";
      throw new ProviderError("unsupported_feature", message);
    },
  };
}
