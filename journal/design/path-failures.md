# Stalled paths, slow readers and duplicates

## Problem

- On a path that drops packets above 1,400 bytes without an ICMP error, votes passed and dealings did not. Members got no
  share, and each new connection stalled like the last.
- `TCP_USER_TIMEOUT` also runs during a zero window, so an overloaded receiver lost its connection after 10 s.
- It also replaces the keepalive probe count, so one lost probe closed a healthy connection.
- A second process with one identity dialed its peers before it checked its own address. It displaced the real node's
  connections, exited with 1, and was restarted every 2 s.

## Choices

The rejected options were reasoned about, not built.

| question | choice | rejected |
| --- | --- | --- |
| Segment size | 1,200 bytes on the Certification lane and for seeds. On the Background lane, only after a connection to that peer ended with a timeout or reset. | Always 1,200: no state and no first stall, but a fifth more packets at an MTU of 1,500, and several times more with jumbo frames. `tcp_mtu_probing`: a host setting that no socket can enable. A handshake padded to one full segment: 3 KB more per connection, and a paused peer looks the same. |
| Who learns of a stall | The sender closes with a reset, so both sides do. Only a dialer can choose the size per peer, and either side may dial next. | A FIN, which waits behind the lost data. |
| Detecting a stall | On the Background lane, `TCP_INFO` once a second while data is pending: retransmissions, and no progress for 10 s. | Only a user timeout of 60 s or more: a healed partition would wait for TCP's backoff, and a stall would last a minute. The same check on the Certification lane: a timer per connection on the protocol thread. That lane keeps the kernel's 2 s, so one lost keepalive probe still makes it connect again. |
| Duplicates | No dialing from each change of the listed address until it is checked. | A check before the transport starts: the node's own listener must answer it, and a copy without data learns its address only later. Such a copy of a member that is not in the genesis file still displaces, once, the connections to the peers from which it catches up. |

## Wrong guess

A user timeout of 60 s with probes 10 s apart does not allow several probes. Linux counts it from the last received
segment, so it has expired before the first probe, at 110 s. It is now the idle time plus three intervals.

## Result

Ten validators in a network namespace with an MTU of 1,500, where nftables drops the large packets of three. With the
small segments, all ten had shares and finalized two heights. Without them, a member
still had no share when the test ended after 180 s. The effect of `TCP_RTO_MIN_US` under loss is still not measured.
