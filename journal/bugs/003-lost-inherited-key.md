# A member was ready without the key that it would inherit

**Found by** a model that reproduced the known safety limits on real processes.

**Symptom.** A corrupt decryption key was moved away, or a network was upgraded from 0.1. The member was ready, and missed the next
handoff. After one other disk loss, two of four shares remained.

**Cause.** An absent receiver inherits its key from the last Open. A member reported a problem, and asked for a refresh, only if it
lacked its share.

**Fix.** A member without that key is not [restored](../design/restoration.md), reports `no_key`, and asks for a refresh.

**Test.** `member_replaces_the_key_that_it_would_inherit` in the simulator's `safety/restoration.rs`. Without the fix, the checker
reports P7.

**Cost.** One refresh after such a repair, and after an upgrade from 0.1. A member that misses that first refresh has never been ready,
and so still counts as faulty.
