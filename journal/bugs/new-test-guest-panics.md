# The packages' test machine panicked now and then

- **Found by** CI, in one of three runs.
- **Symptom.** The guest's kernel died 1.6 s into its boot with `Oops: int3`, at an instruction that was no longer `int3`.
- **Cause.** Linux patches its running code through a temporary `int3`. With one thread per emulated processor, QEMU can keep a translation
  of that temporary byte. A guest that toggles `kernel.sched_schedstats` for 60 s beside three busy pipes shows it.

| Option | Panics in that guest | The runbooks |
| --- | --- | --- |
| Four processors, QEMU 7.2 | 5 of 5, within 10 s | 302 to 343 s |
| Four processors, QEMU 10.0 | 3 of 3, within 52 s | not run |
| One processor | 0 of 3, in 2,127 toggles | 2 of 11 steps in 570 s: the services' polling took most of the processor |
| **One processor, with `-icount`** | as above: no second thread exists | 11 of 11 in about 760 s, at a load average above 100. The guest counted 89 s |

- **Wrong guess.** That a newer QEMU has the race fixed.
- **Fix.** The last row. The guest's clock also no longer depends on the host's load while it computes.
- **Cost.** Time. Three guests therefore run parts of the runbooks in parallel, each after its own join: 548 s on three cores that other tests shared.
- **Lost coverage.** That split ran the disaster recovery straight after the join. Its guest now leaves and returns first. In one run with both
  variants, on a core each, it took 519 s instead of 404 s; the other two guests took 337 s and 332 s.
