# `pelagic explain` was refused on the validator's host

**Found by** a model that tested [the operator's source address](137-client-listener-defaults.md) on processes. No release has it.

**Symptom.** With the default `operator_networks`, `pelagic explain` always got 403. `pelagic members` failed if the last of several `--url` to answer was down.

**Cause.** Only `members` repeated a request from 127.0.74.1, and only if the last error was the refusal. The tests on processes list all of loopback, so they missed both.

**Fix.** Each command repeats each request that a server refuses with `operators_only`. The second answer counts, so "no record of height" reaches the operator.

**Test.** `members_command_works_on_the_host_although_a_local_proxy_is_refused`.
