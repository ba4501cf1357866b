# `pelagic watch` ignored signals, and exited on a maintenance page

**Found by** a model testing the clients and the relay, and a model testing with public bug reports.

**How it showed.** With a full output pipe, it still ran 10 s after SIGINT or SIGTERM. An HTML page with status 200 ended it
with "response exceeds 16384 bytes".

**Cause.** The blocking write was inside the `select!` that awaited the signal. An invalid response counted as a permanent
error.

**Fix.** Another thread follows the stream and writes. An HTML page counts as a failed connection, and after the first
certificate every failure of the endpoints is retried, as in TypeScript.

**Tests.** `watch_obeys_a_signal_while_its_output_is_blocked` and `watch_retries_through_maintenance_pages`.
