# A full server refused health checks

**Found by** models testing the network and the clients.

**How it showed.** With 200 idle connections per second at a full node, about 75 of 100 health checks got a 503.

**Cause.** 32 connections beyond the limit could each wait 500 ms, and the newest was refused. Those 500 ms also ended a
health check, which may take 3 s.

**Fix.** A new connection replaces the oldest silent one of the address that has the most. The 500 ms apply to the request
only.

**Tests.** `full_server_answers_its_monitors_among_idle_connections`.
