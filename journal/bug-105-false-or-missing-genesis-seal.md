# A false or missing genesis seal (partly open)

**Found by** a model that reproduced the known safety limits on real processes.

**A false seal.** `q` retired members repeated the genesis, and served its seal. [They no longer
can](bug-026-retired-members-repeat-genesis.md) with this program. Whoever holds their vote keys can still sign one. A new chain
could sign its seal with the erasable initial keys too, which was not built.

**A missing seal.** A chain of 0.2 whose genesis members have left may have no copy. No fix exists: nothing else links the genesis
file to the group key, so a forged chain would look the same. The operator must supply the anchor.

**Test.** The script of the lost genesis seal in `known-issues/`.
