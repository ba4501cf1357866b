# A failed `keygen` could not be repeated

**Found by** a model that read the command line's code.

**Symptom.** On a full disk, `keygen` left an empty `identity.json`, and the next run refused to overwrite it. After a failure of a
later write, it left keys without a public identity.

**Cause.** Nothing removed a file whose write had failed.

**Fix.** A secret file is deleted if its write fails. A new validator's keys are deleted if its public identity was not written.

**Test.** `failed_keygen_leaves_no_key_and_can_be_repeated`.

**Cost.** None.
