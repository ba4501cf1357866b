# A member could find a hidden validator by scanning

**Found by** a model that read the sentries' code.

**Cause.** The validator's UDP socket listened on every interface, and accepted an authentic datagram from any source. A member has a
session with it, so it could send that session's probes to candidate addresses and ports, and await the answer from a sentry. The manual's firewall
filters only the output. The test had an input filter of its own, which hid this. The scan itself was not run.

| option | result |
| --- | --- |
| Bind to the interface of the sentries | That can be the public one |
| Compare the source after each read | Every validator would pay for the addresses, and a flood would still fill the socket's buffer |
| A socket filter with the addresses of `sentries` | Chosen |

**Test.** `receives_only_the_datagrams_of_the_sentries` fails without the filter.

**Its regression.** A sentry must now send from the address that the validator dialed. With a wildcard in `--validator-listen` on a host with several
addresses, the kernel chose another, the filter dropped every datagram, and agreement used TCP. No problem in the status named the cause.
The sentry now sets each datagram's source (`IP_PKTINFO`) to the local address of the session's control connection.

`deploy/test/sentry_addresses.py` tries six layouts in network namespaces. Four failed before that fix: a second address under `0.0.0.0`, the same under `[::]`, a second IPv6
address, and a port mapping to a second address. The other two passed: explicit second addresses on both sides, and NAT with random source ports on both sides.
