# Verified reads

A certificate proves a block hash. A model that tried 0.3.0 as a wallet developer needed 42 dense lines to reach a verified
balance and deposit. `pelagic-provider` is that step, as a separate package, so the client stays at 49 kB gzipped.

The rule: whatever the RPC server answers, a request gives the honest result or fails. Answers are never filtered and passed on.
They are parsed into what a hash commits to, and the result is built from that.

## What a header does not prove

| Value | Rejected | Chosen |
| --- | --- | --- |
| A null receipt | Passing it on hides a deposit. Always failing breaks waiting: ethers' `wait` rejects at the first error, and viem's after six retries | Prove it by the sender's nonce. The transaction's hash authenticates its sender and nonce, so the server may supply it. Only a hash that nobody knows is an error |
| The pending nonce | The server's count can leave a gap or replace a payment. The local count alone does the same after a drop, or when another device sends | The local count, and an error while the server disagrees |
| The chain id | A required option | An option, the anchor's `eip155:N`, or a final transaction's signature. An idle chain needs the option |
| The fork | `eth_config` is the server's word. Assuming the newest is wrong before it activates | Header fields. Prague and Osaka share theirs, so both run and must agree, unless `osakaTime` is pinned |
| Fees and gas | The server's suggestion can overcharge, and its estimate can make a transaction fail | A median of final transactions, and a local search |
| Complete logs | The server's index can omit one | Every header by parent hashes from one certificate, then the receipts of each bloom match |
| `eth_feeHistory`, `blobGasPrice` | They need fee parameters that differ between chains | Not served |

A server's error could also forge a result: viem and ethers report code 3, or the word "revert", as the contract's answer.
So no code or data of the server is passed on, and the word is removed from quotations.

## Speed

Measured on a shared machine, at a load of 30 to 55 on 32 cores.

| Step, for 1,000 transactions | First | Chosen |
| --- | --- | --- |
| A list's trie root | `put` of @ethereumjs/mpt: 124 to 265 ms | Bottom-up from the library's nodes: 19 to 75 ms. A test compares the roots |
| Senders | @noble/curves: a full block took 2,779 ms | libsecp256k1 in WebAssembly, from @bitauth/libauth: 518 ms, of which about 240 are recoveries |

tiny-secp256k1 was not tried, since it ships its WebAssembly as a separate file, and the Debian package is one bundle.
A sender is recovered only when a result needs it. The EVM ran 6 million gas of jumps in 1.1 s per fork.
Proving slots one by one takes a round trip each, so the second miss asks for an access list: 100 slots take 8 requests.

## Surprises

- Honest blocks with a blob transaction failed. anvil 1.7.1 puts the blobs in the transaction trie: the root of the network
  encoding matched its header. The provider keeps EIP-4844's rule, and the test corrects the header. anvil's `size` also omits the withdrawals.
- The EVM catches every error of a balance transfer, a failed proof included, and continues as if the transfer had failed.
  `CallState` records the first failed read, and the call throws it.
- About 8,000 single-field mutations passed, yet removing the check of the header's hash failed none of the balance and log
  cases: a changed root broke the next check instead. A lying server must also be tested with forgeries that fit each other.
  Each of seven removed checks now fails a test.
