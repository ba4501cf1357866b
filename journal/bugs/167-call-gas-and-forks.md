# Calls had too little gas, estimates too much, and an unknown fork gave wrong results

- **Found by** a tester of 0.4.0. The unknown fork had a warning in the docs.
- **Cause.** Calls and estimates shared one default, the block's gas limit, and ignored EIP-7825. Nothing can show a fork that adds no header field.
- **Fix.** A call gets 50 million gas. An estimate is capped at 2^24 if the block may be of Osaka, and is `fork_unknown` if only Prague's higher limit suffices.
  The server's `eth_call` must have the local outcome, for an estimate with the estimated gas. The server thus never chooses a result.
- **Limits.** On an unknown fork, a dishonest server can confirm the old rules' result; no verifier can know rules that it lacks. Geth runs a call without fees on a base fee
  of 0, so the comparison accepts that, and the result keeps the real base fee, as documented, [unless the call reads the gas price too](new-false-revert-without-fees.md). Nodes agree on no code for a failed execution, so any JSON-RPC error confirms a local failure.
- **Rejected.** A date after which the package refuses calls would stop working programs, and miss a chain's own changes.
- **Cost.** One more request per call, which sends its data to the server. A server whose gas cap is below the call's need gives an error.
- **Tests.** `calls.test.ts`: "gives a call 50 million gas ...", "estimates no more gas ...", "gives no result that the node's unknown fork changes".
