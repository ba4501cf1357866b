# Review of the aggregated check

A model that wrote none of [K11](../../docs/protocol/ceremonies.md#k11-aggregate) read its code in about half an hour. This is no security audit.

## Verdict

Keep it as the default. The review found no way for `f` members to learn or change the key, or to leave a correct receiver without its share.

## Found

| finding | state |
| --- | --- |
| One aggregator could make a transcript unverifiable | [fixed](../bugs/aggregate-names-false-dealing.md) |
| A dealer without a share cost the whole timeout | fixed; the same entry |
| No dishonest behavior acted within an attempt | Seeds draw `forged_aggregates`, and the behaviors on acknowledgements cover the aggregate's. |
| P8 is weaker than in 0.3.0: a member that registers and then stops adds a fifth of the lead, up to 150 s | fixed: the attempt shares the waits of the Open in [the bound](../../docs/protocol/promises.md#why-f-members-cannot-prevent-a-handoff) |
| A dealer outside the first `q`, or one whose excerpt alone is invalid, is never disqualified | open; its dealing harms nobody |
| No mutation and no model check covers K11 | both do now |

## Checked by reading only

- **Different aggregates.** A draft needs every receiver's signature on one root, which commits to the Open. So no signature counts in another ceremony.
- **Cancelling terms.** A proof of knowledge binds each ephemeral key and genesis constant to its dealer and ceremony. Receivers and endorsers check the degree and the group key.
- **Both paths.** They use the same ciphertexts, so no pad masks two plaintexts. A failed check discloses nothing.
- **S5 and S9.** The acknowledgement awaits the confirmation of all `q` records. A record that differs from the later dealing only withholds that dealer's acknowledgement.
- **Memory.** A member keeps one excerpt per dealer, one acknowledgement per receiver, and one aggregate of bounded size.

## On processes

In one run of 64 validators with 2 s rounds, the genesis aggregated. Two were killed and one was paused for 5 s as the handoff's dealing began. The other 62 fell back after 11 s, and completed their dealings 10 s later.

## Not tested

An upgrade from 0.3.0 during a ceremony, `/v1/epochs` and `pelagic verify-transcript` on processes, and a rolled-back disk between the acknowledgement and the Activate.
