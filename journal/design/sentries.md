# Hidden validators and their sentries

## Problem

A relay's `/v1/members` publishes each validator's address, and the transport cannot survive a flood that saturates the link.
A trial as a new operator found no way to hide one. Behind DNAT, its own dials revealed its address. With egress blocked, it lost
UDP, and two such validators could not reach each other.

Four facts of the transport shaped the design:

- It uses real TCP sockets throughout: `TCP_INFO`, `TCP_NOTSENT_LOWAT`, half-closing, resets, and moves between runtimes.
- It ignores the source of a datagram (T7), so a datagram toward the validator needs no header.
- A peer sends its datagrams to the listed name's address that is nearest to the stream's. One name with a record per sentry thus
  fails over, with no new roster format.
- Best-effort delivery means that closing a connection is always allowed.

## Options

Only the last was built. The others were rejected on paper, so they have no figures.

| option | code in the transport | why not |
| --- | --- | --- |
| WireGuard, DNAT and policy routing | none | Needs root and a private key on each sentry. Failover, and keeping DNS inside the tunnel, are the operator's job. A missing route leaks |
| SOCKS5 (RFC 1928) | about as chosen | It has no authentication by public key, and none for datagrams. `BIND` takes one expected connection, not a listener |
| TURN (RFC 8656, RFC 6062) | about as chosen | The server stores a shared secret, allocates its own ports, and admits only peers with a permission, so no joiner or seed client |
| One multiplexed connection: QUIC with MASQUE, SSH or yamux | every use of a socket becomes generic | The server needs a key, except with yamux. On TCP, ceremonies would queue ahead of votes, which the lanes exist to prevent |
| The sentry as a peer that terminates Noise, as in CometBFT | a routing layer | It would hold a key, and sessions would not be end to end |
| **A control connection, and one plain TCP connection per stream** | a trait, and its calls | chosen |

No standard protocol fits, but the choice borrows the shape of RFC 6062: a token from the control connection binds a new data
connection. Authentication is Noise XN from `snow`, in which the responder has no static key. The transport gets an ordinary
`TcpStream`, and a validator without sentries pays a test of an `Option`.

## Decisions

- **The validator opens every connection.** An incoming stream costs a notice and a dial back, or two round trips to the sentry.
  Datagrams cost only the hop.
- **Names resolve at the sentries**, and their answers are merged. With one answer, a dishonest sentry could misdirect the
  dials through the honest ones.
- **The handshake names the dialed address.** Otherwise a dishonest sentry could forward the handshake to an honest one, become
  its oldest session, and withhold its traffic. The price is `--translated-address` behind NAT.
- **The oldest session gets the peers' traffic.** A duplicate can then dial the listed address and find the original (T5).
- **A sentry without a validator stops listening.** A refusal moves a peer to the next address at once. Accepting and closing
  would have counted as the validator's own rejection, with its backoff.
- **Failure is counted in heartbeats, relative to the other sentries.** A paused validator thus blames nobody, and the last
  sentry gets 5 s.
- **A session's datagrams leave through the sentry of its stream.** If that sentry loses its uplink, the stream is replaced, and they follow.
- **A paused sentry's kernel accepts connections**, and a handshake may wait 120 s. So T16 shortens that where another address exists.
  It is the only change for validators without sentries, and applies only to names with several addresses of one family.
- **The client API is not forwarded.** Its requests would come from loopback, which passes `operator_networks` and defeats the
  limits per address. A relay on the sentry's host does that job.

## Measurements

[The manual](../../docs/sentries.md#performance) has the latencies. A run on an idle machine failed before it started, because that machine lacked `nft`.

[One hidden transport and 1,000 others](sentries-many-peers.patch) ran in one process, with two sentry processes, on three
busy cores and an unoptimized build. All sessions were idle, and all went through the sentry that then failed. The figure is
the time until a new message of every peer had arrived, from one run each:

| | killed | paused |
| --- | --- | --- |
| as built | 0.8 s | 1.4 s |
| without ending the idle sessions (T15) | 2.1 s | 1.9 s |

With 1,000 open streams the remaining sentry had 2,017 descriptors and 7.9 MB of anonymous memory, against 2.7 MB when idle. All
1,000 datagram paths were confirmed again.

## Wrong guesses

- At first all datagrams left through the sentry of the last handshake. In one of about ten runs of the process test, a hidden
  validator then stayed on TCP for 180 s. The likely cause, found by reading: that handshake's connection had ended, so nothing
  replaced it when its sentry lost the uplink.
- The test on real processes was expected to fail without T16, and without closing a failed sentry's streams. It passed, because
  the hidden validator's own dials and the watchdogs recover too, only later. `pelagic-transport/src/tests/sentries.rs` now tests each
  mechanism, and each test was seen to fail without it.
- A test of 1,000 streams took 205 s. The sentry was not slow: with `TCP_QUICKACK` off, the last segment of TCP's handshake waits 200 ms for
  data, and the test sent none. It now takes under 1 s.

## Not done

- A sentry that loses only its uplink still answers heartbeats, so the streams' own timeouts must find it. It could report that
  nothing arrives from any peer. But a flood, the likely cause, looks like traffic to it.
- A sentry cannot tell authentic datagrams from a flood, so it only limits their rate. The validator could tell it the current session identifiers.
- T13 sees only the round trip to the sentry. Timeouts that double on failure (T16) cover handshakes, and `max_round_trip_ms` the rest.
