# A foreign name in a migration's stream left shares on the new host

**Found by** the fuzz target `transfer`, in its first seconds. One flipped bit turned `blobs/` into `bLobs/`; tar has no checksum on a name of over 100 bytes. It was not repeated on processes.

**Symptom.** The copy was refused, but its erasure then refused the foreign file. So the received shares stayed behind the fence, the error named the wrong cause, and a retry failed until the operator had moved that file. An entry `fence.json` would have replaced the fence.

**Cause.** `unpack_files` took any relative path, and `erase_data_files` only a validator's names.

**Fix.** Both use the same patterns.

**Cost.** A sender of 0.4.0 with a foreign file in a subdirectory now fails after its fence, with that file's name, and must run again without it. It used to send and erase that file.

**Test.** `entry_that_no_validator_creates_is_refused_and_leaves_a_copy_that_can_be_erased`.
