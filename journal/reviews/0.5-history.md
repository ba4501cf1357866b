# A model's review of the fixes of 154 to 157 and 159

It did not write those fixes. It then fixed its own finds, which nobody else has reviewed yet.

## Finds, each on processes

| find | new in the fix | entry |
| --- | --- | --- |
| On a slow link, a pruned relay answers 503 and `import` fails | yes | [hedging](../bugs/new-hedging-overloads-slow-link.md) |
| Garbage in the digests fails a height that only a range supplies | yes | [digests](../bugs/new-corrupt-digests-block-ranges.md) |
| `export` exits with 0 on a corrupt unsealed manifest | the exit code | [height count](../bugs/new-export-keeps-corrupt-height-count.md) |
| A validator changes a sealed height at a start, or through `history_sources` | no; its author listed both | [sealed heights](../bugs/new-sealed-height-changes-bytes-again.md) |

## What held

- Directories of a validator and a full relay of 0.4.0: `audit` and `export` exit with 0, with the same counts as in 0.4.0.
- A pruned relay of 0.4.0: `audit` exits with 0. `export` exits with 1 in both releases, and with 0 after one start. An export made before that start can list a pruned epoch, which fails an `import`.
- Three exports of 0.4.0 were extended, and each release imported the other's.
- An empty, a random and an oversized `retained-v1.bin`: `audit` counts pruned heights as missing, and the next start rewrites the file.
- A pruned relay with random digests, restarted as a full one, served 4,500 of 4,500 heights unchanged.
- Two validators with different seals exported into one directory four times, twice after a corrupt chunk. Every export and import exited with 0.
- A validator of seven under full load repaired 12 of 12 corrupt sealed records with the same bytes, in up to 16.2 s. With differences, another run took up to 0.6 s.
- After the fixes, seven validators and two relays took 9 kills, 24 pauses, 19 corrupt records and 11 of those with a kill, in 100 s under load.
  None of 6,498 answers for the three heights with variants changed, and every record returned.

## Changed checks

| check | verdict |
| --- | --- |
| helpers of `pelagic-archive/tests/archive.rs` | As strict. They use the production sink, and `missing: []` implies the former `omitted_count: 0`. |
| `start_pruned_relay` and the test of a corrupt seal | Stricter: they also wait for every upstream, and cover variants. |
| `requests.rs`, `processes/archive.rs`, `processes/durability.rs`, `check-mutations` | Only additions. |
| the fuzz target `check_export` | Only the sink's signature changed. It does not reach the comparison of digests. |

## Documents

`docs/history.md` now excepts a validator's repair from `immutable`. That narrows a promise, and was incomplete too. It names each case now, and two
expected-failure tests keep them a known issue. `export` now also fails on a server that lacks whole epochs. A script for 0.4.0 may notice that, so it needs its upgrade step.

## Not tried

A real partition or power loss during a repair, a sealed hole in an open epoch of several segments, and hedging on a link with loss.
