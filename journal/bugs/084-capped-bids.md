# The relayer could not replace a capped bid, and its first offer could be the whole cap

- **Found by** a model testing the connectors.
- **Symptom.** An update sent at a base fee of 46 gwei offered 100 with a priority fee of 1. When producers required 2, every replacement was
  "underpriced". With `--max-priority-fee-gwei 1`, the first offer was 100 gwei instead of 3, which an account with 0.01 ether could not cover.
- **Cause.** A bid that left no room for a replacement took the whole fee limit at once, and kept its low priority fee.
- **Fix.** A bid stays at or below 10/11 of both limits, or offers both. The latter needs a timeout, and is bounded by the balance.
- **Tests.** "every bid can be replaced ..." and "offers the market's price first ...", in `ethereum/test/fees.test.ts`.
- **Cost.** One balance request per transaction. The last replacement pays the highest priority fee. A market between 10/11 of a limit and
  the limit costs a timeout: once per process for the priority fee, and per update for the whole fee.

## A suggested priority fee at its limit

A replacement must raise both fees, so no first offer is best in every way. With a base fee, a suggestion and a limit of 1 gwei, by reasoning:

| First offer: fee, priority fee | Drawback |
| --- | --- |
| 3, 1 | Can never be replaced, and stalls when the base fee passes 3 |
| The limit or the balance, 1 | Is not the documented first offer |
| 3, 0.91 | Waits one timeout per update on a chain whose minimum is 1 |
| 3, 0.91 until that has timed out, then the second row (chosen) | Waits one timeout |

A bid at both limits is final. If the default priority limit later rises with the suggestion, only a higher `--max-fee-gwei` can replace it.
