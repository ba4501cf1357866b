# The adapter's rosters with bound identities

## Corrections

**Problem.** An operator corrected a roster with a `PUT`, and the adapter had to tell that from a rollback of the validator's disk.
Five fixes ended in an `ETag` from the file's modification time, which `cp -r` defeats, as did a restart of the adapter.

A correction is now a file that the adapter reads, and the adapter is the only writer. It compares contents at each step, so it needs
no memory. An option with the file's path was rejected: it needs a restart, and a deleted file would prevent the next one. An
unreadable file changes nothing, since the computed roster would undo the correction.

## Ended registrations

**Problem.** Each election read every past registration, and asked the validator about each in its own request. With 15,000 ended
ones, no roster arrived in an epoch of a minute. Yet they cannot be ignored: the highest sequence ever registered names the staker.

| Option | Verdict |
| --- | --- |
| An index by keys in the contract | The contract cannot verify an identity, and deployed ones would not have it |
| Forget ended registrations | A former staker's registration would count again once the new one ends |
| Read each once, and check it only when its keys have a current one (chosen) | A start still reads them all. After that, the cost follows the current ones |

With 15,000 ended registrations on a mock contract, the first roster arrived 13 to 20 s after the first block, and seated the joiner.
Later elections ended within about 2 s of their snapshot.

## Old registrations

An unbound registration of the ruling staker still adds stake to a sitting member. Otherwise a move would void the stake on the former
identity, as in [an earlier bug](../bugs/081-address-change-voids-stake.md).

One choice remains for a member of an older chain without any claim. If a registration that names its staker excludes those that name
none, a trial chain's staker can void a member's stake. If it does not, anyone's copy keeps a leaver elected. The first needs a
signature of the member's keys, and the second nothing, so the exclusion stays. Signing again ends both.
