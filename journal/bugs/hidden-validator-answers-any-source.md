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

**Cost.** A sentry must send from the address that the validator lists. Otherwise the peers' agreement messages use TCP.
