/** Executes one transaction on proved state, by the rules of one fork. */

import { createCustomCommon, Mainnet } from "@ethereumjs/common";
import { createEVM, type EVM, type EVMOpts, type Message } from "@ethereumjs/evm";
import { Account, type Address, createAddressFromString } from "@ethereumjs/util";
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

const JUMPDEST = 0x5b;
const CHAINID = 0x46;
const KZG_PRECOMPILE = 0x0an;
const P256_PRECOMPILE = 0x100n;
/** Chains put their own precompiles at low addresses, where the state shows no code. */
const MAX_PRECOMPILE_ADDRESS = 0x1fffn;
const DELEGATION_PREFIX = "0xef0100";

export interface CallContext {
  readonly request: CallRequest;
  readonly reader: StateReader;
  readonly headers: FinalHeaders;
  /** Called only if the execution depends on the chain id, which may be unknown. */
  readonly getChainId: () => Promise<bigint>;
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
}

export async function executeTransaction(
  context: CallContext,
  fork: Fork,
  gasLimit: bigint,
): Promise<Outcome> {
  const { request, reader } = context;
  const state = new CallState(reader);
  const evm = await createMachine(context, fork, state);
  const [intrinsicGas, floorGas] = computeIntrinsicGas(request, evm);
  if (gasLimit < intrinsicGas || gasLimit < floorGas)
    return { failure: "intrinsic gas too low", output: "0x", gasUsed: gasLimit };

  const caller = createAddressFromString(request.from);
  const account = (await state.getAccount(caller)) ?? new Account();
  const tippedPrice =
    BigInt(reader.header.fields.baseFeePerGas ?? 0) + request.maxPriorityFeePerGas;
  const gasPrice = selectMinimum(tippedPrice, request.maxFeePerGas);
  account.balance -= gasLimit * gasPrice;
  account.nonce++;
  await state.putAccount(caller, account);
  warmAccessList(evm, request, reader.header);
  for (const authorization of request.authorizationList)
    await applyAuthorization(context, evm, authorization);

  const { execResult } = await evm.runCall({
    block: { header: createBlockHeader(reader.header) },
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
  };
}

async function createMachine(context: CallContext, fork: Fork, state: CallState): Promise<EVM> {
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
        opcode: CHAINID,
        opcodeName: "CHAINID",
        baseFee: 2,
        logicFunction: async ({ stack }) => stack.push(await context.getChainId()),
      },
    ],
  });
  evm.events.on("beforeMessage", (message: Message) => requireKnownTarget(evm, message));
  return evm;
}

function requireKnownTarget(evm: EVM, message: Message): void {
  if (!message.to) return;
  const target: Address = message.codeAddress;
  const index = BigInt(target.toString());
  const isStandard = evm.getPrecompile(target) !== undefined;
  if (isStandard && index === KZG_PRECOMPILE)
    throw new ProviderError("unsupported_feature", "the call uses the KZG precompile");
  // Libraries probe for P256VERIFY, and fall back where it is absent.
  if (isStandard || index === 0n || index === P256_PRECOMPILE || message.data.length === 0) return;
  if (index > MAX_PRECOMPILE_ADDRESS) return;
  const text = `the call sends data to ${target}, which may be a precompile that Ethereum lacks`;
  throw new ProviderError("unsupported_feature", text);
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

function createBlockHeader({ height, fields }: Header) {
  return {
    number: height,
    coinbase: createAddressFromString(fields.miner),
    timestamp: BigInt(fields.timestamp),
    difficulty: BigInt(fields.difficulty),
    prevRandao: toBytes(fields.mixHash),
    gasLimit: BigInt(fields.gasLimit),
    baseFeePerGas: BigInt(fields.baseFeePerGas ?? 0),
    getBlobGasPrice(): bigint {
      if (fields.excessBlobGas === "0x0") return 1n;
      const message = "the call reads BLOBBASEFEE, which depends on the chain's blob schedule";
      throw new ProviderError("unsupported_feature", message);
    },
  };
}
