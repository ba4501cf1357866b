# A reorganization after `deploy-gateways` removed the printed contracts

- **Found by** the author of [the fix of 164](164-gateway-without-light-client.md), as a limit. Its tester showed it on anvil with 1 s blocks.
- **Symptom.** The command exited with 0. After a reorganization of unfinalized blocks, the destination had no contracts, while the source's gateway remained.
- **Cause.** The command ended at the first block with every contract.
- **Fix.** It resends dropped creations until that block is canonical and at or below `finalized`. It compares hashes, since a full node may lack the finalized block's state.
- **Still open.** A chain whose tag is missing or at the genesis block, or that mines nothing for 36 s, gets a warning instead. Waiting there would never end on a development chain,
  and a number of confirmations would be a guess. `deploy` does not wait: no second contract names its address.
- **Cost.** The command takes each chain's time to finality. If a tag stands still while blocks arrive, it waits without a limit; the addresses are then on its standard error.
- **Tests.** `gateway-deployment.test.ts`: "waits for finality ...", and "prints no contract that a chain without a finalized block then drops", which is expected to fail.
