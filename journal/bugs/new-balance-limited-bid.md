# A bid that the balance limited could not be replaced

- **Found by** a model testing the connectors.
- **Symptom.** With 0.005 ether, the last bid was 18.5 gwei with the whole priority limit. After funding, nothing replaced it at a base fee of 40.
- **Cause.** The last bid took the priority limit even if its whole fee stayed far below `--max-fee-gwei`.
- **Fix.** Once the balance covers a fee that is 10% higher, the default priority limit rises by the same margin. A refused bid above the balance is forgotten.
- **Failed attempt.** Keeping the margin in the poor account's bid. That bid could be under 10% above its predecessor, and one margin serves only one funding.
- **Test.** "a bid that the balance limits can be replaced once the account is funded".
- **Cost.** 10% more priority fee per funding.

## After a restart, and under an explicit limit

- **Found by** a model reading that fix. A search of 900 random histories (fundings, restarts, pauses, base fees) against a pool with Geth's rules then
  ended with a stuck update in 325, although the balance and the limits covered the market.
- **Causes.** Only the last bid was lowered to the balance, so a restarted process offered more than the account had. The default priority limit doubled only
  if the base fee left room for all of it. A paused chain used up an explicit limit on a bid that the balance had lowered.
- **Fix.** The balance is a second fee limit for every bid. The doubling needs room only for the suggested priority fee. Under an explicit limit, no bid is
  lowered while the chain has no new block.
- **Failed attempt.** Lowering each bid to the whole balance. The first one then left no margin, and 26 more histories were stuck. A tester
  then found that the margin could put a first bid below the base fee; such a bid is no longer lowered ("lowers no bid below the base fee").
- **Second failed attempt.** Under an explicit limit too, bids were lowered to just above the base fee. A tester let that fee rise, which used up the limit.
  Such a bid now needs a balance that covers the market's price; otherwise the endpoint reports the insufficient funds, and a funding ends the wait.
- **Result.** No history is stuck under the default limit. Under an explicit one, 75 end with that report, and 83 had the open case below.
- **Tests.** `ethereum/test/transaction-sender.test.ts`.
- **Cost.** A poor account reaches its priority limit after fewer timeouts. With an explicit limit, it needs funds or a new block for its last bid.
- **Open.** If producers require exactly an explicit limit, a poor account must offer it. If they require more, that same bid stays pending, and no replacement
  is within the limit. Nothing tells the two apart before the offer. The bid is stuck if the base fee passes it before the requirement falls. The test is an expected failure.

## Two more attempts at the open case

| Attempt | Result |
| --- | --- |
| Under an explicit limit, never lower the last bid to the balance | The expected failure passes, and two tests fail: a poor account then relays nothing on a chain that requires exactly its limit |
| Lower it only while the suggested priority fee is within the limit | The expected failure still fails, since a suggestion need not show the requirement. By reasoning, it also stalls that poor account wherever the suggestion exceeds the chain's minimum |

Each trades a stall on a chain that the limit already excludes for one on a chain that it allows. Any replacement, even an empty transfer, must offer 110% of the
explicit limit, which would break the promise that fees stay within it.

## Limiting what is paid instead of what is offered

A transaction pays the lower of its priority fee and its whole fee minus the base fee. So one more attempt replaced the stuck bid of 18 and 2 gwei by one of 42 and 2.2, at a base fee of 40.
The expected failure passed, as did the other tests of the fees and the sender. But that bid pays 2.2 gwei once the base fee falls by 0.5%, and one block can lower it by 12.5%. It was undone, because it spends
more than the operator allowed, whereas the stall ends with a restart at a limit that is 10% higher.

No fix remains. "offers the whole explicit priority limit with a low balance ..." and the expected failure show the relayer the same replies until it has offered the limit, which the first
requires. The pool then accepts only 110% of that, and no field of a transaction keeps such a bid from paying it.

An empty transfer at 110% would pay about a tenth of the stuck bid's priority fees in all. It was not built: the option limits the fee per gas,
and an operator's guard that is exceeded silently is worse than a stall that is reported.

## Closed by giving up the other case

The two cases above cannot be told apart, so one of them must wait. The stuck bid was the worse one: no funding cured it, and it broke the rule that every other bid keeps.
Now a bid that the balance lowers stays at 10/11 of both ceilings, so a funded account can always replace it. The rules for explicit limits and paused chains are deleted.

- **Cost.** If producers require more than 10/11 of an explicit limit, an account that does not cover `--max-fee-gwei` sends nothing that they include. It reports
  "the balance covers no higher fee", and funding it, or lowering that option, ends the wait. The test of that case now asserts this, and the expected failure is an ordinary test.
- **Considered.** An empty transfer with both limits, which a poor account can afford, would show that the limit suffices. But the next bid is stuck again if the requirement
  and the base fee then rise together, as they do in congestion.

## Both cases, with an empty transfer

- **Found by** a model testing that fix. With 0.02 ether, `--max-priority-fee-gwei 2` and producers that require 2, 0.4.0 delivered 3 of 3 messages, and the fix none.
  A bid at 10/11 of the priority limit also could not follow a rising base fee that the balance covered, under the default limit too.
- **Fix.** An empty transfer with both limits replaces that bid. It needs 0.003 ether, and can never be stuck. Once its nonce is spent, lowered bids offer the whole explicit
  limit for ten minutes. Then the suggestion is tried again. The same run delivers 3 of 3, with one transfer.
- **Rejected, by reasoning.** Taking the transfer's inclusion from the wait for it: blocks slower than the timeout would then have each call replaced by a transfer.
  A transfer in place of a creation: the gateways' addresses depend on their nonces.
- **Tests.** `transaction-sender`: "offers the whole explicit priority limit with a low balance ..." (restored), "leaves no stuck bid ...", "follows a rising base fee ...", "pays for one empty transfer ...".
- **Cost.** One timeout and one transfer per ten minutes, on a chain that requires the limit. A deployment or a batch of proofs still needs the balance, or a lower `--max-fee-gwei`.
- **Open.** After producers have included the whole explicit limit, a lowered bid offers it too, and is stuck if the base fee then passes the balance, as in 0.4.0.
  A relayer that works on such a chain must make that bid, and no replacement is within the limit. The test is an expected failure.

## Why one account cannot close the open case

Let `P` be the explicit limit, and `F` the fee that the balance covers.

1. Where producers require `P`, only a bid with `P` and at most `F` is ever included, so a working relayer offers one.
2. The base fee can pass `F` before the next block, and the relayer cannot know that beforehand.
3. The account's next transaction needs that nonce, and the pool requires `1.1 P` and `1.1 F` for it.
4. That transaction pays `1.1 P` whenever the base fee is at most `1.1 (F - P)`, which the relayer cannot exclude either.

So it stalls at 1, stalls at 3, or exceeds the limit at 4. The present stall needs the most conditions, and ends when the base fee falls or the pool drops the bid.
Not built: a second, funded account could spend the nonce with an EIP-7702 authorization. That moves funds to a key that the operator never gave, and anvil's pool cannot test it against Geth's rules.
