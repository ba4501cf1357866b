# `keygen` kept a former network's first epoch

**Found by** a model testing [the rule for first epochs](new-future-first-epoch.md), of which it is a regression.

**Symptom.** A candidate made keys with `--first-epoch 500`. After a disaster recovery, `keygen --reuse-keys` succeeded with that range, which validators refused as
`not_yet_valid`, and refused to lower it.

**Cause.** A previous identity that names no chain counted as valid on every chain.

**Fix.** It does not count on a chain with a `checkpoint_hash`, which admits no such joiner. On other chains it may be valid, so lowering stays refused. There the default is
now an error too, once the node shows that the next roster would refuse the result. That error advises new keys.

**Cost.** Without a `checkpoint_hash`, such a candidate needs new keys, so the finder's script, whose chain has none, now ends with that error. With one, the
node [keeps the former initial key](new-former-key-blocks-retirement.md).

**Tests.** `keygen_ignores_the_first_epoch_of_a_former_network` fails without the fix. `first_epoch_changes_only_between_sealed_epochs` has the default.
