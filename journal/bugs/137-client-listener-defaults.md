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
- **Left open at first:** a TCP proxy on the same host, without `client_url`. Its connections equal those of `pelagic members`. Only a credential could tell them apart, and
  the status page and Prometheus have none. A default of nobody would break the runbook's first diagnostic step on every host.
- **Argued later, and not built.** The `Host` header: the proxy's client writes it. The user of the peer's socket: `socat` and `docker-proxy` run as root, like the operator. A token that `pelagic members` reads from a
  Unix socket: it is safe, but `curl`, the status page and Prometheus would then need an option on every host, to protect those that have a proxy and no `client_url`.
- **Second fix.** "Only a credential" was a wrong guess. Linux gives a proxy's connection to any loopback address the source 127.0.0.1, and a local program can bind another. So the default is the one source 127.0.74.1, from which
  `pelagic members` repeats a refused request. The rule for `client_url` is deleted, and the command now works beside such a proxy too. A devnet lists all of loopback.
- **Its cost.** `curl` needs `--interface 127.0.74.1`. A local Prometheus, relay or browser, an SSH tunnel, and a listener on `::1` alone need `operator_networks`. The first three worked by default in 0.4.0; no rule can tell them from a proxy's client.
- **Tests.** `node_takes_only_one_loopback_address_for_an_operator`, `shows_health_of_members_to_no_client_of_a_local_tcp_proxy` and `members_command_works_on_the_host_although_a_local_proxy_is_refused`.
