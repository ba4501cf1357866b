# Release check of 0.1.0

## Header limits

Both HTTP listeners limited headers with hyper's `max_buf_size`. It is checked only while a request is incomplete, and
one read can exceed it, so a complete 40,000-byte header was served. `max_header_size` is exact. One function now sets
both, and the node's two ports and the relay are tested at the limit and one byte past it.

## The manual, followed step by step

These ran with a release build: the README's devnets of 10 and 400 validators; `get`, `watch`, `status`, `verify`,
`verify-transcript`, `audit` and `bench`; four independent operators with a joiner, a handoff, a lost disk and a relay;
`provision` and `host` on two loopback addresses; and the example chain node.

The integration example failed after the README's first command, because both used `devnet/` with different options.
The relay unit's two files in `/etc/pelagic` were described only inside the unit. Both pages are corrected.

## systemd units

The units have not run under systemd. With the paths changed, they pass `systemd-analyze verify`, and their `ExecStart`
lines run and exit with 0 on SIGTERM. Under `strace`, four restarted nodes and a relay handled eight heights with 76
distinct system calls, all in `@system-service`. They opened only `AF_INET` and `AF_UNIX` sockets, and mapped nothing
both writable and executable.

## Input files

Each file was rewritten as editors and other systems save it. None was misread.

| file | variants | same result | rejected with a message | other |
| --- | --- | --- | --- | --- |
| configuration | 27 | 19 | 4 | 3 name another data directory; an empty file gives the defaults |
| genesis | 22 | 12 | 10 | |
| roster | 16 | 12 | 4 | |
| public identity | 16 | 12 | 4 | |
| anchor | 22 | 12 | 10 | |
| certificate, JSON and hex | 29 | 19 | 10 | |

The rejected files are empty, are not valid JSON or TOML, or have an empty value or one of the wrong type.
