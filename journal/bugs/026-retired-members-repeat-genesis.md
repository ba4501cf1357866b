# Retired members repeated the genesis

**Found by** a model that reproduced the known safety limits on real processes.

**Symptom.** Two retired members started without `anchor.json`, and generated a second group key with a member that had missed the
genesis.

**Cause.** S13 excluded a member that held another initial key, but not one that held none.

**Fix.** A member takes part in the genesis log only while it holds the initial key that the genesis file lists.

**Tests.** `member_without_its_initial_key_and_anchor_takes_no_part_in_the_genesis` fails at af20bb4.

**Cost.** A member that loses its disk during the genesis waits for a refresh. A repeated launch needs new identities and a new
genesis file. A genesis file of 0.1 lists no initial keys, so its members still rely on their anchors.
