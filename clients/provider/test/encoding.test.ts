/** Encodings that anvil cannot produce, and the two implementations of tries and key recovery. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { createBlock, genTransactionsTrieRoot, genWithdrawalsTrieRoot } from "@ethereumjs/block";
import { createCustomCommon, Mainnet } from "@ethereumjs/common";
import { MerklePatriciaTrie } from "@ethereumjs/mpt";
import { RLP } from "@ethereumjs/rlp";
import { createWithdrawal } from "@ethereumjs/util";
import { secp256k1 } from "@noble/curves/secp256k1.js";
import { concatBytes, numberToBytes, pad, toHex } from "viem";
import { listIntegers } from "../../test-support/test-chain.ts";
import { FinalBlocks } from "../src/blocks.ts";
import { parseHeader } from "../src/header.ts";
import { recoverInJavaScript, selectRecovery } from "../src/recovery.ts";
import { RpcClient } from "../src/rpc.ts";
import { buildListTrie } from "../src/trie.ts";

/** Returns a block that EthereumJS built, and its JSON-RPC form. */
async function buildBlock(hardfork: string) {
  const withdrawals = [0n, 1n, 300n].map((index) =>
    createWithdrawal({
      index,
      validatorIndex: 7n,
      address: pad("0x01", { size: 20 }),
      amount: index,
    }),
  );
  const header = {
    withdrawalsRoot: await genWithdrawalsTrieRoot(withdrawals),
    transactionsTrie: await genTransactionsTrieRoot([]),
    ...(hardfork === "amsterdam" && { blockAccessListHash: pad("0x01"), slotNumber: 258n }),
  };
  const common = createCustomCommon({}, Mainnet, { hardfork });
  const block = createBlock({ header, withdrawals }, { common });
  const { uncleHash, coinbase, transactionsTrie, receiptTrie, ...fields } = block.header.toJSON();
  const json = {
    ...fields,
    sha3Uncles: uncleHash,
    miner: coinbase,
    transactionsRoot: transactionsTrie,
    receiptsRoot: receiptTrie,
    hash: toHex(block.hash()),
    size: toHex(block.serialize().length),
    transactions: [],
    uncles: [],
    withdrawals: withdrawals.map((withdrawal) => withdrawal.toJSON()),
  };
  return JSON.parse(JSON.stringify(json));
}

function verifyBlock(result: object): Promise<object> {
  const rpc = new RpcClient({
    rpcUrl: "http://127.0.0.1",
    rpcFetch: async () => Response.json({ result }),
  });
  return new FinalBlocks(rpc).getBlockJson(parseHeader(result), true);
}

for (const hardfork of ["shanghai", "cancun", "prague", "amsterdam"]) {
  test(`verifies the header, size and withdrawals of a block in ${hardfork}`, async () => {
    const block = await buildBlock(hardfork);
    assert.deepEqual(await verifyBlock(block), block);
    for (const key of Object.keys(block.withdrawals[0])) {
      const withdrawal = { ...block.withdrawals[0], [key]: pad("0x09", { size: 20 }) };
      const forged = { ...block, withdrawals: block.withdrawals.with(0, withdrawal) };
      await assert.rejects(verifyBlock(forged), /withdrawalsRoot/);
    }
  });
}

test("accepts a header's value only under its own name", async () => {
  const block = await buildBlock("prague");
  const shifted = { ...block, requestsHash: undefined, blockAccessListHash: block.requestsHash };
  assert.throws(() => parseHeader(shifted), /requestsHash/);
});

test("builds the library's trie for each size of list and value", async () => {
  for (const valueSize of [1, 28, 40]) {
    const [trie, values] = [new MerklePatriciaTrie(), [] as Uint8Array[]];
    for (const index of listIntegers(0, 260)) {
      if (index < 20 || index % 16 < 3)
        assert.equal(buildListTrie(values).root, toHex(trie.root()));
      values.push(new Uint8Array(valueSize).fill(index));
      await trie.put(RLP.encode(index), values[index] as Uint8Array);
    }
  }
});

test("recovers the same keys in WebAssembly, and rejects the same signatures", async () => {
  const recoverInWebAssembly = await selectRecovery(1000);
  assert.notEqual(recoverInWebAssembly, recoverInJavaScript);
  const { ORDER } = secp256k1.Point.Fn;
  const scalars = [0n, 1n, 2n, 5n, ORDER / 2n + 1n, ORDER - 1n, ORDER].map((value) =>
    numberToBytes(value, { size: 32 }),
  );
  const hash = new Uint8Array(32).fill(3);
  let keyCount = 0;
  for (const signature of scalars.flatMap((r) => scalars.map((s) => concatBytes([r, s])))) {
    for (const parity of [0, 1] as const) {
      const key = recoverInJavaScript(signature, parity, hash);
      assert.deepEqual(recoverInWebAssembly(signature, parity, hash), key);
      if (key) keyCount++;
    }
  }
  assert.ok(keyCount >= 20);
});
