# The public listener showed the health of each member (113)

Every relay passed on `/v1/members`: each validator's address, version, reachability and share. That tells an attacker which few members to
disable. The interface fixes `/v1/status`, `/metrics` and the epoch documents on the client listener, so a second listener would not have moved those, and
would have split the status page over two ports. The route stays, and answers 403 unless the request is an operator's.

| Who counts as an operator | Verdict |
| --- | --- |
| Loopback, everywhere | Leaks: behind a proxy on the same host, everyone is loopback. |
| Loopback without a proxy's headers | Leaks on a relay: a bare `proxy_pass` and a TCP balancer add none. |
| Nobody, until configured | Safe, but breaks `pelagic members` in the runbook. |
| **A node: loopback and private networks without a proxy's headers. A relay: nobody** | Chosen. The runbook asks validators, and the public is served by relays. |

It remains that a node behind a public TCP proxy leaks, unless `operator_networks` is set, and that a relay of 0.3.0 on a validator's private
network passes the document on. The signer bitmap and the addresses in an epoch document are public by design.

Tests: `shows_health_of_members_only_to_an_operator` in `crates/pelagic-http/tests/host.rs`, and `node_takes_only_private_addresses_for_operators`.
