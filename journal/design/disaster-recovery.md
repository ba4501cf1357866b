# Replacing a trust anchor

**Problem.** The runbook ended at "the chain needs a new genesis and anchor". `genesis --first-height` could already start
one. But after a leak the old anchor verifies forgeries at any height, so no old certificate proved anything.

| Option | Result |
| --- | --- |
| The old key signs the new anchor | Impossible once it is lost, and an attack once it has leaked. |
| The old anchor with a last height | Enough for a lost key. A leaked one signs below that height too. |
| Trust the last block hash, and follow `parent_hash` through the certificates | The first guess, and wrong: the certifier never sees a block, so a forged certificate can pair the true hash with any parent. |
| A Merkle root of all heights, with proofs from relays | Proofs that a contract can check. But it needs a stored tree, a route, three verifiers, and relays that keep running on a leaked key. Not built. |
| **Hashes of text pages of 16,384 heights** | Any web server holds them, and `sha256sum` checks them. Computed: 2.4 MB per page, and 280 kB of checkpoint per year. |

A page omits the bitmap, view and transcript root, in which the certificates of one block differ. So every node and relay
writes the same bytes, and operators compare one checksum. A lost key is treated as leaked: the lost disks may be readable.

The cost is on chain. A contract cannot check a page, so a bridge proves an old block through the chain's own headers.
