# The margin counts a crashed process for 7 s

**Found by** the author of [the fix of bug 140](140-margin-counts-who-cannot-sign.md), as its remainder. It is not fixed.

**No exact margin exists.** Take two runs that are equal until a member's last packet to the observer. It crashes in one, and runs on in the other. Until the next packet is overdue, the observer has the same inputs in both, so one of its two answers is wrong.
That holds for a probe per request too, since the crash can follow the answer.

The delay can only be traded:

| option | result |
| --- | --- |
| Probe five times as often | [Built earlier](new-margin-trails-silent-hosts.md): 20 to 30% more processor time. |
| Keep every idle stream open, for the kernel's reset | Argued. It undoes T14, and does nothing for a host that fails. |
| Take an ICMP error for a crash | Argued. It needs a datagram to that member first, which is the probe, and anyone can forge it. |
| A shorter timeout | Argued. Lost datagrams then lower the margin, which alerts and gates maintenance. |
| Probe all for each request of the status | Argued earlier: 1 s per request, and 399 probes per scrape. `pelagic members` does that on demand. |
