# A refresh of a large committee

## Problem

After 133 of 400 disks were wiped, the shares took 28 to 46 s on real hosts, or never came. Exactly `q` members can sign until then.

The simulator showed three causes, with 400 members on 24 hosts of 4 cores, of which three carry 20,000 packets per second:

- The invitations and registrations are four messages from all to all, and ran at the idle pace of 4.8 s each. A fixed delay of 6 s ran beside them.
- Each member then downloaded 267 dealings on new streams. That overflowed the slow hosts' links three times, and delayed heights by 1.9 s.
- Those hosts' members were braked to 64 kB/s and held there. So the dealers encrypted to them, and everyone downloaded the encryptions too.

## Decision

- **A refresh uses the [aggregated check](aggregated-check.md).** It did not, because a wiped member among the first `q` has nothing to deal. But the Open already marks the members that ask for a share, so the dealers are the
  first `q` others. The argument and the model hold for any `q` dealers that the Open determines. No earlier version acknowledged the aggregate of a refresh, so an upgrade mixes no rules.
- **The fixed delay is deleted.** The window of K8 waits for every receiver anyway, and it now starts with the first request.
- **The registrations use the refresh's rate.**

## Results

One simulated run each, with the model arithmetic.

| | before | after |
| --- | --- | --- |
| 400 members: seconds until all have a share | unfinished after 54 | 25.8 |
| their worst height, ms | 1,859 | 780 |
| dealings downloaded per member | over 267 | 16 |
| 120 members: seconds; packets per member | 11.0; 3,632 | 10.5; 2,512 |

## Cost

A member that registers and then crashes or withholds its step delays the refresh by the attempt's time: 10 s at 64 members, and 20.5 s at 400, plus [two paced broadcasts](../bugs/healthy-refresh-falls-back.md). The attempt gets only what the Open has left of its waits, so the worst case is
unchanged at the default windows. A refresh with an absent member does not aggregate.

## On real processes

One run each, with the other changes of that day. 400 members on 24 hosts had their shares after 26 s instead of 39; the first 12 s went to the restarts and registrations. With 100 members and a host that loses 80% of its
time, on a shared machine, they took 18 s, and before had none after 52 s.
