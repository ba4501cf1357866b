# The new binary ran on a directory of 0.4.0 before `upgrade_height`

**Found by** a model that tested the live upgrade on processes. No release has it.

**Symptom.** After an early installation of the package, a member ran wire version 9 outside its committee. With `f + 1` such members, all prepared ones followed, 99,960 heights early.

**Cause.** A start confirms the switch only for an outdated data directory, and this release had raised the wire version without that one.

**Fix.** The data directory has version 7. So 0.4.0 also refuses a directory on which this release has run, whose journal it could misread. `migrate` still moves one of version 6.

**Test.** `directory_of_0_4_is_not_converted_while_upgrade_height_is_not_final`.
