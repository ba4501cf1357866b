# 151: A returning member took over a minute to derive its share

- **Found by** a run of 400 on 24 hosts with a power cut and a partition. On a host that lost 62% of its time, one member took 68 s and another had no share. Their logs were not kept.
- **Not the cause.** No message or timer. In the simulator, 21 of 64 members returned after a handoff, paused or crashed, before or during it. With arithmetic that takes no time, each had its share within 1 s.
- **Cause,** computed. A share from 267 encryptions takes 1.5 core-s without IFMA, so the 17 members of a host need 25. The derivation ran at low priority, and in a later run the slowest host gave all arithmetic
  threads 0.35 cores. That makes 73 s.
- **Also found,** in the trace. A member that returns into a running ceremony went on to download and verify its dealings after the Activate, and an archive its completions too: up to 2 and 8 core-s, in the same queue.
  One member in 17 is an archive, which may be why only one had no share.
- **Fix.** The session of an ended ceremony does nothing until the own share is stored, and lingers from then on. A member that cannot sign decrypts its bundle on a thread of its own, at normal priority.
  The usual derivation after an Activate stays at low priority, since all members run it at once.
- **Measured** on processes: 31 members, of which one returned on a core with four busy loops, alternately with either priority, eight times each, on a shared machine. The decryption needs 29 ms, and waited
  0.10 to 0.13 s instead of 1.0 to 1.1 s. The share came 0.7 to 0.8 s after the start instead of 1.6 to 1.8 s.
- **Cost.** One idle thread. On a shared host, the decryption competes with other validators for its duration. That host still needs 17 s with all of its 1.5 cores; the run of 400 was not repeated.
- **Not built.** By a count of doublings, about 30% of the decryption is subgroup checks that could be omitted or replaced by clearing the cofactor.
- **Test.** `returning_member_derives_its_share_before_it_works_on_the_ended_ceremony` failed without either change.
