# A call without fees got a revert that no transaction gets

- **Found by** the tester of [the fix of 167](167-call-gas-and-forks.md), with a mock that gives anvil Geth's base fee of 0.
- **Symptom.** `tx.gasprice - block.basefee` gave `execution_reverted` in a call and an estimate, although the server returned 0 and the transaction succeeded.
- **Cause.** The call had a gas price of 0 beside the real base fee. The server's contradiction was excused as its convention.
- **Fix.** It is excused only if the execution has not read `GASPRICE`. Otherwise the error is `invalid_params`, and asks for `maxFeePerGas`.
- **Rejected.** A base fee of 0 would silently change the documented result of `BASEFEE`, and contradict anvil. Following the server would let it choose a result.
  Refusing every difference would break reads of the base fee, whose result is true. Refusing only failures would miss a revert that an aggregator returns as data.
- **Cost.** On Geth and Reth, such a call needs fees, and so a funded `from`.
- **Test.** `calls.test.ts`: "gives no outcome that needs a gas price below the base fee ...".
