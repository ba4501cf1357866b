# Other parsers still printed a key file

**Found by** a model testing the storage fixes.

**Symptom.** `verify-identity`, `verify-evidence` and `provision` printed the secret keys of a JSON-quoted `identity.json`.

**Cause.** The first fix guarded only the node's own reader of JSON files.

**Fix.** The one function that prints a command's error truncates it where it quotes a secret field with a value. A key without its
field name cannot be told from a hash.

**Test.** `no_command_prints_the_keys_of_a_file_that_it_gets_by_mistake`.
