# A gas estimate from another fork made the first update revert

- **Found by** a model reading the relayer: every other read names a block hash.
- **Symptom.** If the endpoint estimates on a fork that already has the certificate, it answers 155,044. The relayer sent 193,805, and a contract's
  first submission needs 196,197. The transaction ran out of gas, and paid its fee. Later submissions need 179,139.
- **Cause.** `eth_estimateGas` names a block by number, and the margin of a quarter did not cover the most expensive path.
- **Fix.** The margin is a third.
- **Rejected.** Naming the hash: EIP-1898 does not list this method, so an endpoint may refuse it.
- **Test.** "sends enough gas if the estimate is from a fork ...", in `ethereum/test/relayer.test.ts`.
- **Cost.** The balance must cover 7% more gas. Unused gas is not paid.
