# One early start of the next binary waived two conditions of the switch

**Found by** a model testing upgrades, by reading. A test of the rule reproduced it.

**Symptom.** Once one member announced the next wire version, the others switched without a quorum of prepared share holders or of the next committee, which stalls finality.
An empty directory, or a configuration without `upgrade_height`, lets an operator start that binary at any time.

**Cause.** The [rule](../design/upgrade-switching-rule.md) drops both conditions so as not to isolate a member that has switched. It took each higher wire version for such a switch.

**Fix.** That also needs an announced certificate at or above `upgrade_height`. The first correct member that switches has one. A member that left earlier has none, and is one of the `f` faults.

**Remainder.** A dishonest member can announce that certificate. Its handshake then equals that of a correct member to which others have confirmed the height, so a rule
that ignores the first isolates the second. The old binary decides, so the fix serves upgrades from 0.5 on.

**Test.** `only_the_first_switch_needs_prepared_share_holders_and_successors`, which had required the waiver without a certificate.
