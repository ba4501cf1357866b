# The history's scrub followed the chain's tip

**Found by** a model testing the storage fixes, before their release.

**Symptom.** With rounds of 250 ms, or reads of 10 ms, an old corrupt record stayed unrepaired on validators and relays.

**Cause.** A pass ended only when no higher height was stored, and one arrived in every pause.

**Fix.** A pass ends at the highest height of its start.

**Test.** `scrub_returns_to_old_records_while_the_chain_grows`.
