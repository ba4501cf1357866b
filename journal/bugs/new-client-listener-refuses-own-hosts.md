# The client listener's new defaults refused an operator's own hosts

**Found by** a model testing the fix of [bug 137](137-client-listener-defaults.md), on processes. Both cases worked in 0.4.0.

## A relay on a sentry's host

- **Symptom.** A hidden validator and its sentry shared an overlay network in 100.64.0.0/10. The validator closed each client connection from the sentry's host, where the manual puts a relay.
- **Cause.** It admitted only the private networks of RFC 1918 and RFC 4193, and `operator_networks`.
- **Fix.** It also admits the address of each sentry, which knows the validator anyway.
- **Test.** `client_listener_admits_the_host_of_each_sentry`.

## `pelagic members` beside a proxy

- **Symptom.** With `client_url` and a loopback `client_listen`, the command failed on the validator's host, and advised to ask from that host.
- **Fix.** The refusal is intended, since a TCP proxy's connections look the same. The message now names the setting and its default.
- **Test.** `shows_health_of_members_only_to_an_operator`.
