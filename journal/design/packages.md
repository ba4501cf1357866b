# Debian packages, and runbooks as tests

**Problem.** The two systemd units had only passed `systemd-analyze verify`, and the runbook's commands ran in no test. The
adapter had to run as the validator's user to read `chain-token`, and could then read the share.

| Test of the units | Result |
| --- | --- |
| `systemd-analyze verify` | Checks the syntax, but no credential, user or system call filter. |
| Install on the CI host | It need not run systemd, and the test would leave users and services on it. |
| **QEMU with software emulation** | A real kernel and systemd, on any host. 392 s on a 32-core machine with a load average near 50, and 74 s once for the base system. |

The test extracts the shell blocks from the pages, so a page cannot differ from what was run. The first run found that
`systemctl clean` needs D-Bus, which a minimal server lacks.

**Credentials.** Pointing `identity_file` into systemd's credentials directory does not work: it is read-only, and the node
looks for its initial keys beside that file. Hence `--credentials-directory`. `keygen` needs the identity again for each new
address, so `pelagic-keygen` decrypts it beside the data for that run, and then overwrites it, as the node does with a share.
