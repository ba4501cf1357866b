# A joiner was ready without its initial key

**Found by** a model that tested the public interfaces, and one that searched successive disk losses in the simulator.

**Symptom.** A joiner was ready, missed its handoff, and could not derive its share. One crash then stopped the chain.

**Cause.** `keygen` wrote the initial key into `--directory`, but the node reads it beside `identity_file`. A wiped disk had the same
effect. Nothing checked that a joiner holds that key.

**Fix.** `keygen` takes the path from `node.toml`. A joiner is not [restored](../design/restoration.md) without an unspent initial key, or
without the one in its roster. If it has no roster, the rosters of `f + 1` members count. The problem `no_key` tells the operator to
sign a new identity.

**Tests.** `joiner_is_ready_only_with_an_initial_key_which_keygen_writes_beside_identity_file` in `processes/readiness.rs` fails with
the former `keygen`. The two `wiped_joiner_*` tests in the simulator's `safety/restoration.rs` fail with the former conditions of readiness.

**Cost.** A joiner whose identity has expired is unready too.
