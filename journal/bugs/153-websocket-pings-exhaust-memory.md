# One endpoint's pings exhausted a client's memory

- **Found by** a model testing streams, on processes.
- **Symptom.** A relay and `pelagic watch` grew by 300 MiB per second beside an upstream that sent WebSocket pings and did not read.
- **Cause.** tungstenite queues one pong per ping, and its write buffer has no limit by default.
- **Fix.** The limit is 4 KiB. Beyond it the library keeps only the last pong, as RFC 6455 allows. The server's side already had a limit of frames per second.
- **Test.** `buffers_few_pongs_for_a_server_that_does_not_read`: 51.9 MB of pongs without the fix.
