# A faster upstream blocked the confirmation by a good one

- **Found by** a model testing the relay. For a plain restart, it was a regression of [the rule for snapshots](../design/relay-confirmation.md#volume-snapshots).
- **Symptom.** A validator answered after 1.6 s, and a nearby relay delivered heights but confirmed nothing. The relay below both had no `latest` for 30 s.
- **Cause.** An upstream confirmed only while its deliveries were within two heights of the relay's, and the nearby one kept the relay further ahead.
- **Fix.** A status also counts if its height is within two of the one that the relay had at the request.
- **Rejected.** Dropping the condition. A stale upstream that claims to be current would then confirm a relay that knows it to be stale.
- **Test.** `validator_confirms_although_another_upstream_delivers_the_heights_first`, which checks that too.
- **Cost.** None.
