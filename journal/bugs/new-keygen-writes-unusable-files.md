# `keygen` succeeded with files that did not work

**Found by** a model testing the operator's tools.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| After `--chain-token-file`, the node lacked its token | A new `node.toml` had the default path | It has the option's path | `new_configuration_names_the_token_that_keygen_creates` |
| After `identity.json` was restored over other keys, `--reuse-keys` dropped the staker | It took its defaults from the other keys' public identity | It refuses that file | `keygen_refuses_the_public_identity_of_other_keys` |
| After a run as root, the service could not read its initial key | The file belonged to root | Root gives each file that it creates to the directory's owner, as `audit` does | `keygen_as_root_gives_only_its_new_files_to_the_owner_of_the_directory`, which needs root |

Ignoring the foreign identity would have overwritten it, and left its initial key for the node to import. Dropping privileges would fail below
a directory that only root can enter. A change of owner by path could follow a link, so each file is created exclusively, and changed through its descriptor.

**Cost.** None.

**A bug of the fix.** A model testing it found that `keygen` failed as root without `CAP_CHOWN`. Such a process now keeps its files, which the same test checks.
