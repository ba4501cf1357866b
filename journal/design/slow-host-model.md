# Showing a slow host in the simulator

**Problem.** Bug 147 appeared only with real processes. All simulated hosts had the same cores, and steal time slows every host and no job.

**Change.** A host can have its own core count, and a backup's ticket costs a verification. The wiped members' probes, the handshakes and the fallback to streams were modelled already.

On 68e770c7, with six hosts of which one is slow, `f` disks wiped, one run each:

| members | ms/s per slow member | outcome |
| --- | --- | --- |
| 49, the wiped ones stay down | 6 | 440 ms throughout |
| 49 | 6, 8, 10, 14 | 25 to 58 s behind after 60 s, and no share; 5 to 10 times the packets |
| 49 | 20 | 18 s behind, and shares after 60 s |
| 31 | 8, 12 | 49 s behind after 60 s, and no share |
| 31 | 16, 24 | at most 1.1 s, and shares within 10 s |

The real slow members had 12.5 ms/s, so `tests/protocol/slow_hosts.rs` has that, and 31 members.

**A mistake.** Second copies first followed only the losses that a node had noticed. At 0.2% loss, `limit_capacity` then often measured the usual load before the first copy, so that 75% became
over 100%, and overload seeds 112 and 137 failed. A lossy path now has copies from the start, and a queue's drops add them elsewhere.

**Not modelled:** a signature that waits for its subject in the compressor, probes on the stream, and the pacing of handshakes.

**Speed.** The profile of mixed seeds is flat: `memmove` has 7%, and nothing else over 3%. Thin LTO runs them in 5.6 s where an incremental build takes 9.8 s, and rebuilds in 50 s instead of 17.
