# A lying upstream exhausted a relay's memory

**Found by** a model testing the clients and the relay.

**How it showed.** 4 MB of nested objects in one upstream's status raised the relay's memory from 14 MiB to 1.8 GiB.

**Cause.** Only the text was limited. Five bytes of JSON decode to a B-tree node of over 600, and the relay cloned the value.

**Fix.** `Endpoint::fetch_json` estimates the decoded size from the punctuation, and refuses more than 16 MiB before it
parses. That covers the epoch, member and history documents, a validator's requests to relays, and `pelagic status`. A status
may have 12 MiB, and is forwarded only up to 6 MiB, so that no upstream can make a relay's own status too large for the next
tier. The document cache holds text. A small limit on the text alone would not do: a correct status with 133
disqualifications in each of its nine reports has about 80 kB, which could decode to 10 MB.

**Tests.** `refuses_a_document_that_is_far_larger_when_decoded` and `forwards_a_large_status_and_no_oversized_one`.
