# Release check of 0.4.0

A model made these checks, on a busy machine. They are no security audit. [The old bugs' scripts](reproductions-on-0.4.md) and
[the promise check](promise-check-0.4.md) have their own files.

## Parsers and their fuzz targets

| bytes that 0.4 newly parses | target |
| --- | --- |
| Wire messages; compressed datagrams and their control messages | `message`, `validator`; `datagram` |
| A handshake's announcement, with a client URL | `announcement` (new). It decodes the type, without the check of the version string |
| Aggregates, excerpts and bundle parts | `aggregate` (new) |
| Manifests and seals; chunks, variants and differences | `manifest`; `chunk` (both new) |
| An export, with its index | `export` (new) |
| Participation reports and tallies | `participation` |
| Sentry handshakes, control messages and datagrams | `sentry` |
| Progress documents, their queries, and client URLs | `progress` (new) |
| The mirrored journal | `mirrors` (new). `journal` reached only the format of earlier releases |
| The history's snapshots and `ends-v1.bin`; endorsement files | `snapshot`; `endorsement` (both new) |
| The relay's TLS records and WebSocket frames | `tls`, `websocket` |

These have no target: the tar stream of `pelagic migrate`, which comes from the operator's own host; small files that serde or Borsh decodes
directly, such as `fence.json`; the client's side of a WebSocket, which is tungstenite's; and all TypeScript and Solidity.

The first run of `aggregate` failed, and the property was wrong: the first receivers derive their sub-shares, and ignore the ciphertext.

All 32 targets ran for 60 s each on the product code of 0.4.0 (ed72e56e), without a sanitizer: 31 million executions, and no failure. That is short.
`validator` had 19 runs, and `journal`, `chunk`, `export`, `history` and `snapshot` under 10,000 each. No new target was shown to fail on a seeded bug.

## A new user

| step, in a fresh clone of 8da1c042 on two cores | result |
| --- | --- |
| `cargo run --release -- devnet` | It built in 13 minutes, and certified 1,032 heights through eight handoffs |
| `cargo install`, `get`, `verify`, `watch` | They work, but the installation compiled seven crates again, for 5.5 minutes. The README now uses the built binary |
| `cargo test` | **It failed, every time.** The flood test's limit on resident memory counted 21 MiB of unoptimized code, and CI runs only the optimized profile. With that fixed, 1,260 tests passed in 9 minutes, after a build of 7 |
| `scripts/check-packaging`, at optimization level 1 | Both installations certify heights |
| The four npm packages, in a new project | They import, the command runs, and the client's example follows the devnet |
| The Python package and the C library, shared and static | Their examples verify the devnet's certificate |
| The Debian packages, with the release binary | They build, and both extracted programs run. Only CI installs them, with the debug binary |

## Files as users save them

Each file was rewritten in 10 to 28 ways, such as with another encoding, line ending or spelling of numbers: `node.toml`, `identity.json`, `chain-token`,
a public identity, a genesis file, a roster, an anchor (also in TypeScript), a certificate as JSON and as hex, and a participation report. None was misread, and none caused a crash.
Only invalid syntax, a wrong type, a changed value and an empty file were refused. The errors of the command line name the file or the position. Nothing needed a change.

## Switches and duplicates

Fourteen switches that are off by default lacked their reason, the case for them or their journal entry. Options that only select an output format or a mode of a command were left alone.

A search for repeated runs of six lines found 245 pairs. The 60 longest, and the other identical ones, are imports, constants, signatures, a trait's delegations, or the
testbed's deliberately separate parser. None was worth a shared function.
