# Another chain's identity evicts a member (open)

**Found by** a model testing the fixes of the clients and connectors.

**Symptom.** An identity with a member's keys and address, a higher sequence number, another chain's hash and another staker
evicts the highest staker.

**Cause.** `check_candidate` returns `Member` before it checks the chain, so the adapter never sees `wrong_chain`.

No fix was attempted, and it has no test yet.
