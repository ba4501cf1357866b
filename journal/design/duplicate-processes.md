# One process per identity

**Problem.** A model tester started a copy of `identity.json` without data, on a host that could not reach the original. In 8 of 9 runs the copy
asked for a refresh and got the share, and the original erased its own. No counter moved. A new connection always replaced the old one,
so the two took turns.

| option | result |
| --- | --- |
| Refuse a refresh for a member that claims a share | Rejected: both would still vote, and a handoff gives the share to either. |
| The peer dials the listed address, and accepts only the process there | Rejected: it leaves a node without inbound connections unprotected. |
| The connected process stays while it answers, and `f + 1` peers' notices stop the other | Rejected: a copy without data knows only its seeds, which may be fewer. |
| The connected process stays while it answers, and peers pass on proofs | Chosen. One peer suffices, and none can forge a proof. |

The challenge also tests whether the connected process lives, so a restart needs no timeout unless its old host has failed silently. That costs 2 s.

A refused copy must exit, or it takes over at the original's next restart. The proof has the prover's uptime, which the recipient compares with its own
on arrival. So at most one of two finds the other older, without comparing clocks. A process with a share stays. So does the one at the listed address:
the other exits by its own check, and otherwise a host move could stop both.

**Limits.** A copy that starts while the original is down cannot be told from a replaced disk. Two processes that start together can each win some peers; the
younger one then exits, or both report the problem. The simulator has one process per identity, so the tests use real transports and processes.
