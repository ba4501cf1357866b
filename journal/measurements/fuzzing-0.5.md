# The fuzzers before 0.5.0

All 34 targets ran twice on two shared cores, without a sanitizer: first on the product code of c6fc7c09 with the fix of `transfer`, and then on that of e03278ee, with the first run's corpus.
That is 88 million executions in 54 core-minutes, which is short. `validator` has had hardly more than its seeds.

| failure | cause |
| --- | --- |
| `transfer`, in its first seconds | [The product](../bugs/new-foreign-entry-in-a-migration.md); fixed before the runs of the table. |
| `snapshot`, after 1,792 executions of the second run | [The product](../bugs/new-snapshot-sequence-overflows.md); fixed, and 14,053 further executions passed. |
| `evidence`, at its first input | The target. Since 107ecab1, it counted the set-up of its own chain as the decoder's heap use, so it had not run. CI only compiles the targets. |

`subscription` and `transfer` are new. With the client's check of consecutive heights removed, `subscription` failed after 371 executions. It covers the Rust client after the upgrade; the TypeScript client has no fuzzer.

| target | executions, first run | second run | core-seconds |
| --- | --- | --- | --- |
| `aggregate` | 74,584 | 121,122 | 86 |
| `anchor` | 6,703,068 | 10,905,267 | 94 |
| `announcement` | 5,375,058 | 7,949,873 | 88 |
| `bundle` | 20,573 | 26,767 | 80 |
| `certificate` | 132,883 | 221,413 | 69 |
| `chunk` | 37,328 | 8,114 | 141 |
| `complaint` | 506,117 | 938,251 | 75 |
| `completion` | 34,335 | 37,981 | 62 |
| `datagram` | 926,574 | 1,301,055 | 76 |
| `dealing` | 41,437 | 47,896 | 76 |
| `encryption` | 178,724 | 52,917 | 76 |
| `endorsement` | 675,417 | 331,204 | 74 |
| `entry` | 4,617,567 | 3,939,967 | 95 |
| `evidence` | 0 | 451,863 | 45 |
| `export` | 45,119 | 17,328 | 191 |
| `genesis` | 533,201 | 898,412 | 90 |
| `history` | 62,232 | 18,257 | 143 |
| `journal` | 7,423 | 14,548 | 95 |
| `manifest` | 1,545,799 | 2,661,229 | 93 |
| `message` | 6,028,813 | 9,016,920 | 98 |
| `mirrors` | 83,908 | 138,410 | 96 |
| `participation` | 956,136 | 3,533,877 | 79 |
| `point` | 120,281 | 243,748 | 76 |
| `progress` | 1,140,164 | 3,268,030 | 73 |
| `record` | 1,498,861 | 6,774,215 | 71 |
| `roster` | 223,719 | 335,628 | 95 |
| `sentry` | 201,133 | 236,374 | 95 |
| `sharing` | 230,618 | 515,959 | 85 |
| `snapshot` | 8,146 | 1,792 | 22 |
| `subscription` | 183,788 | 39,466 | 259 |
| `tls` | 47,740 | 108,089 | 82 |
| `transfer` | 82,756 | 22,526 | 110 |
| `validator` | 62 | 37 | 169 |
| `websocket` | 557,624 | 1,291,712 | 77 |
