# `deploy-gateways` succeeded on a chain without finality

- **Found by** the author of [the wait for finality](new-creation-dropped-after-deployment.md), as its open case.
- **Symptom.** Without a `finalized` block, or after 36 s without a block, it warned and exited with 0. A reorganization then removed a gateway, and tokens sent to it were lost.
- **Cause.** It ended without evidence of finality, because waiting would never end on a development chain.
- **Fix.** It succeeds only once a final block has every contract. A chain without the tag fails before any transaction, unless `--confirmations` defines finality.
  A chain that adds no block for twice its last inclusion time gets an empty transfer, up to 256. That corrects itself on a schedule: an early transfer waits long, so the next timeout exceeds the interval.
- **The same kind.** One false `finalized` number ended the wait. It now takes two reads.
- **Rejected, by reasoning.**

  | Option | Why not |
  | --- | --- |
  | Fail on every idle chain | Breaks the documented commands on anvil |
  | Detect anvil by its own methods | Leaves the false success there |
  | `CREATE2` addresses, which anyone can fill again | The pair still stops until someone does, and each chain needs a factory |

- **Cost.** On anvil, 64 transfers per chain, and about 12 s on two cores. A chain without the tag needs the option. The last transfers are not final when the command ends.
- **Tests.** `gateway-deployment.test.ts`: "prints only finalized contracts ...", "deploys nothing on a chain that ...", "prints no contract after one false finalized block".
  They replace the expected failure, which required both exit code 0 and code after every block was dropped, so that even a failure of the command could not pass it.
