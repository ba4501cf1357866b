# Rosters were compared only by their roots

**Found by** three models, which tested handoffs, the operator's procedures and the chain API.

**Symptoms.** Rosters that differed only in an identity's signed fields blocked the handoff, with no problem reported. After the Open,
a roster with another or an unsigned identity of the joiner got 200, and was ignored.

**Cause.** `committee_root` omits the signed fields. An Open covers them through its identity table.

**Fix.** `roster_mismatch` also compares the proposed tables, and `pelagic roster` prints a digest of the whole roster. While a handoff
runs, a roster must be valid and yield the Open's table. From the seal until the epoch starts, its joiners and address changes must be
those that the sealed table records. Otherwise it gets 409.

**Tests.** Both tests in the simulator's `safety/signed_fields.rs`.

**Cost.** A roster that is submitted during its handoff is checked on the protocol thread, as one before it is.
