# Timeouts that kept a link saturated

A genesis of 1,000 did not end. One member's connections fell from 686 to 166, amid "a transfer stalled". This is the
transport's part; repeated downloads were the protocol's.

## Reproduction

64 validators in one network namespace, whose loopback has an MTU of 1,500, `htb` at 10 Mbit/s, and a `bfifo`. They need 4,032
connections. The count of dials includes about 3,000 of the devnet's own, and both sides of simultaneous ones. One run each, on
four shared cores, before the protocol's fixes.

| build | queue of 1.2 s: genesis; dials | queue of 0.1 s, half of the packets lost: genesis; dials |
| --- | --- | --- |
| 3b399a55 | none in 150 s; 195,000 | 102 s; 30,600 |
| adaptive timeouts | none in 150 s; 17,800 | over 150 s; 17,100 |
| **and bounded probes** | 65 s; 13,700 | over 200 s; 17,300 by 180 s |

Without a limit on the link, it takes 13 s and 11,100 dials.

## Causes

1. `TCP_USER_TIMEOUT` closed a Certification stream after 2 s without an acknowledgement, and a handshake after 5 s. The lane
   dialed again at once. Each new connection cost a handshake, an inventory, a poll and repeated ceremony messages.
2. The bound on TCP's backoff was 1 s, which is below the round trip of such a queue.
3. A probe was repeated after 450 ms, three times, and each slow one was also sent on the stream. With the first two fixed,
   the link still carried only packets of 108 bytes on average. That was not expected.

The warning came from the Background lane, and the first guess was its stall detector. It caused far fewer closures than the kernel did.

## Fix

T13 in [transport.md](../../docs/transport.md#lanes). Two estimates are kept apart. TCP's round trip extends everything, since
neither a pause nor a partition lengthens it. A stall that ended by itself delays only closures: after a partition there are
many, and a longer backoff would slow the recovery from the next one.

Options that were only reasoned about:

| option | why not |
| --- | --- |
| Long fixed timeouts | Before Linux 6.15, TCP's backoff would outlast each healed partition by up to its duration. |
| Doubling each peer's timeout | Several waves of `n` handshakes precede the right value. |
| Dialing beside a stalled stream, and switching if that succeeds | Under loss, small SYN segments pass where the stream's do not. |

Two dishonest members can keep the timeouts at their maximum of 120 s. Agreement then uses datagrams beside any stalled stream.

## What 64 validators did not show

On 24 hosts with 1,000 validators, each still sent 430 datagrams per second before any dealing, and the genesis did not end. Some
hosts had queues of seconds while others had none, so neither the congestion signal nor the shared round trip applied. By reading, each
slow peer counted as silent: every validator then reported one to all others, and probed all, every 15 s. Reports now need a quiet
interval, those cycles back off, and all other probes share one budget. This was tested with one endpoint, and not on those hosts.

## What got worse

With the short queue, genesis became slower. A validator wrote 2.2 MB to its Background streams where 0.33 MB are needed, because the
protocol repeated requests. A reset had discarded some of those copies, and now all were delivered.
