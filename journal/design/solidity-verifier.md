# Solidity verifier

**Problem.** Verify a certificate in at most 135,000 execution gas. The curve precompiles alone cost
114,275 (two maps, one addition, two pairs), and drand publishes 130,028 for a bare signature check.
A certificate also needs parsing, a bitmap count, the epoch rule and one more SHA-256.

Gas is deterministic: solc 0.8.39, 10,000 optimizer runs, `@ethereumjs/evm` 10.1.3 at Osaka, 400
validators, `npm run gas --workspace contracts`.

| Design | Certificate | With receipt |
| --- | --- | --- |
| No assembly, legacy pipeline, a second pairing check for the receipt | 133,784 | 261,579 |
| The same, with one weighted pairing check (commit a4ea804) | 133,784 | 185,446 |
| The same, with `viaIR` | 127,897 | 176,310 |
| Hash-to-curve in assembly, legacy pipeline | 129,402 | 176,611 |
| Hash-to-curve in assembly, with `viaIR` (chosen) | 124,190 | 168,827 |

By itself, the weighted check saves 76,133 on a final certificate, `viaIR` 5,887 and the assembly
4,382. The version without assembly is easier to review and meets the target, but by only 505 gas at
1,000 validators, and its cost depends more on the compiler settings of whoever imports it. With
one assembly block, both pipelines are below drand's figure at 400 validators. The remaining 9,915
gas are the hash and reduction precompiles, the calls, bounds-checked calldata slices and ABI
encoding. Writing the parser in assembly too could save only a few percent of the total, in the code
where bounds checks matter most, so it was not tried.

**Calldata.** The first idea was the body plus an uncompressed signature. Then the vectors about the
compressed encoding (flag clear, unreduced x) cannot be expressed, and the contract does not verify
the bytes that other verifiers do. The contract takes the wire bytes unchanged, plus the uncompressed
points, and checks that they compress to the wire bytes. All 36 vectors apply, each with the error
that corresponds to the TypeScript client's. The tests decompress without validation, so that the
contract, not the client library, rejects the bad points.

**The weight** of the receipt is the Keccak hash of the digest and both points. An unweighted sum
would accept the vector whose two errors cancel. The addition precompile does not check the subgroup,
but the multiplication checks the receipt and the pairing checks the sum; a test adds the order-3
point (0, 2) to each.

**A chain without EIP-2537** answers a precompile call with success and no data. The constructor
checks the key with a pairing call and rejects an empty answer; a test deploys at Cancun.

## Heights in any order

The first light client accepted only a height above its latest, so anyone could block a proof by
submitting a higher one first. It also read a zero block hash as absent. The fix had to cost no gas.

| Design | First submission | A higher height | Verification |
| --- | --- | --- | --- |
| Release 0.1 | 169,700 | 152,632 | 124,190 |
| Any order, and a second mapping that is written only for a zero hash | 169,791 | 152,691 | 124,190 |
| The same, with unchecked arithmetic on the bounded committee size (chosen) | 169,689 | 152,589 | 123,972 |

Two designs were not built. A flag for every height costs a second new storage slot, 22,100 gas.
Storing the hash XOR a constant only moves the ambiguity to another value. A repeat succeeds instead
of reverting, or front-running would still fail a bridge's transaction that submits and then acts.
