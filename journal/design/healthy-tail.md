# The tail with all members present

## Problem

400 members in three regions had a p50 / p99 of 213 / 506 ms on one cluster, 167 / 276 on another and 276 / 398 on a third, for a floor of 120 / 190. The target is 210 / 280.

## Cause: stalled hosts

`pelagic-simulator latency no-faults`, in the model build. Loss, leases and changes of the leader alone cause no tail.

| members and hosts | p50 / p99 / maximum |
| --- | --- |
| 400 on 24 hosts of 8 cores, 0.2% loss | 152 / 204 / 214 |
| 100 on them, `--steal-percent 15` with stalls of up to 200 ms, 0.4% loss | 221 / 426 / 539 |

Regions A and B together are exactly a quorum, 267 of 400. The floor of 120 needs each of their members in each step. So a stall of any of 16 hosts brings in region C, and three such steps take 310 to 380 ms.
The third cluster's trace agrees: its slowest 1% spent 240 ms in the network, against 170 for the median, with no variant and no later view.

The traces of the slowest simulated heights showed three additions to that:

1. A fixed voter stalls. The leader waits `T / 2` and chooses another bitmap, while another region gets the late vote and combines the fixed one. The variants add 40 to 160 ms.
2. The leader stalls, and the others wait `T`.
3. A source stalls, and its region waits for a witness or a repair.

## Options

49 members on 24 hosts with that steal time and 0.57% loss. Cells are the p99 of three seeds; the first three rows and the last have 300 heights, the others 1,000.

| rule | p99 | p50 | packets per height |
| --- | --- | --- | --- |
| The product | 419; 454; 455 | 217–220 | 49–51 |
| Fix a bitmap only after a probation | 406; 427; 472 | 225–240 | 49–52 |
| Only the leader combines a late fixed bitmap, and it waits `T / 6` | 461; 437; 453 | 217–224 | 50–51 |
| The product | 420; 462; 446 | 218–222 | 49–51 |
| Only the leader combines a late fixed bitmap | 425; 442; 443 | 221–225 | 50–51 |
| Always two sources | 437; 415; 442 | 217–223 | 54–55 |
| Both ([patch](healthy-tail.patch)) | 405; 420; 412 | 218–224 | 54–55 |
| Every height wide and public, as a bound on what more collectors can do | 401; 400; 414 | 230–233 | 158–161 |

With a third down and 500 heights, two sources changed 406–408 / 626–664 to 394–403 / 609–645, for 45 packets instead of 40.

None is in the product. The best gains 30 ms for a tenth more packets, and the simulator does not charge the wake-up per packet that limits the slowest real hosts.
[Suspects](dishonest-collectors.md#suspects) replace a collector whose host stalls for long, at no cost to the others.

## What stands in the way

Three times the packets leave the p99 at 400 ms, so no choice of collectors reaches 280 on hosts that stall. With a third down, each step needs every host ([exact-quorum-tail.md](exact-quorum-tail.md)).

A wrong lead: the first 25 simulated heights of 400 members take 80 ms longer, because some members name a distant source. The simulator samples a first round trip only every 27 s per peer, whereas the transport probes each peer when it connects.
