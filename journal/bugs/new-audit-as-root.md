# `audit` as root left a file that the node could not open

**Found by** a model that read the storage fixes.

**Symptom.** After a finding, `ranges-v1.bin` belonged to root. With a umask of 077, every start then failed on it.

**Cause.** `audit` replaced the checkpoint with a new file.

**Fix.** It writes in place, since a torn checkpoint only lengthens the next scan. It follows no symbolic link, and gives a file that
it must create to the directory's owner.

**Test.** `start_misses_every_record_whose_signature_an_audit_has_rejected` checks that the checkpoint keeps its inode.

**Cost.** None.
