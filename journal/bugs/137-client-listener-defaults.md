# Unsafe defaults of the client listener

## A hidden validator told scanners its index

- **Found by** a model testing the runbooks, on processes.
- **Symptom.** With `sentries` and `client_listen = "0.0.0.0:7401"`, `/v1/status` gave any address its `member_index`.
- **Fix.** A hidden validator closes each connection from a public address, unless `operator_networks` lists it.
- **Rejected.** Refusing that setting. A private listening address is public behind a one-to-one NAT, and a host with a firewall and a relay would no longer start.
- **Tests.** `answers_only_the_allowed_networks`, and `client_listener_admits_no_public_address_with_sentries_and_no_operator_behind_a_proxy`.

## `/v1/members` was public behind a TCP proxy

- **Found by** reading [the fix of bug 113](113-public-health-of-members.md), which admitted it.
- **Cause.** Every private address counted as an operator's. A cloud balancer, a node port and a container runtime all forward the public from one.
- **Fix.** The default is loopback. It is nobody if `client_url` is set for a loopback listener, since a proxy must then run on that host.
- **Cost.** A Prometheus on another host needs `operator_networks` for the metrics of single members.
- **Still open:** a TCP proxy on the same host, without `client_url`. Its connections equal those of `pelagic members`. Only a credential could tell them apart, and
  the status page and Prometheus have none. A default of nobody would break the runbook's first diagnostic step on every host.
- **Argued later, and not built.** The `Host` header: the proxy's client writes it. The user of the peer's socket: `socat` and `docker-proxy` run as root, like the operator. A token that `pelagic members` reads from a
  Unix socket: it is safe, but `curl`, the status page and Prometheus would then need an option on every host, to protect those that have a proxy and no `client_url`.
- **Tests.** `node_takes_only_loopback_addresses_for_operators`. `shows_health_of_members_to_no_client_of_a_local_tcp_proxy` is expected to fail.
