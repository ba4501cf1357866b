# The testbed killed members during their erasures

- **Found by** one run of `cheating_dealers` under load, which failed P2: a superseded share remained. Its logs were lost. On one core beside 10 busy loops, 1 of 8 runs failed the same way.
- **Cause.** The testbed. The scenario ends 20 heights after its handoff, and its leaver is dishonest, so no retirement is awaited. In that run the members stored their new shares at 48.4 to 48.7 s,
  certified the backlog, and were killed at 49.67 s. All five had erased the old decryption key, and one had renamed the old share, which is the first step of its erasure.
  A share may be erased only after a later height is final, so some time must pass in between.
- **Fix.** On one machine, the runner waits up to 10 s after convergence while a healthy member has the file of a superseded secret. The chain has ended by then. The scenarios and the search are unchanged.
- **Rejected.** The convergence timeout of 60 s would hide a late erasure. More rounds do not help, since a backlog shortens them.
- **Test.** `run_does_not_end_during_an_erasure` delays one sync of an erasure by 4 s. It failed P2 without the fix. With it, 0 of 12 runs of `cheating_dealers` under the same CPU load, but on tmpfs, failed P2,
  and a run whose erasure was delayed by 20 s still failed.
- **Cost.** The scenarios no longer detect an erasure that is late by less than 10 s.
