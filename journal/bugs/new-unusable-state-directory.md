# An unusable state directory stopped all messages

- **Found by** a model testing the fix of bug 168, which caused it.
- **Symptom.** With a home directory that is read-only or full, with an empty budget file, or as a user without a home, a relayer with 0.4.0's options delivered nothing. 0.4.0 delivered in each case.
- **Cause.** `Budget` threw on each failure of its file, although its values in memory bound the process.
- **Fix.** It logs a warning, continues from memory, and writes the file again with each new value.
- **Cost.** While the file is unusable, a restart renews the budget, as in 0.4.0.
- **Tests.** `ethereum/test/messages.test.ts`: "delivers within its budget if the state directory is unusable", "replaces a corrupt budget file ...".

## A bound without the file

- **Fix.** A process that cannot write the file starts with an empty budget. It grows by half of the percentage per day, up to that half, and must cover a whole message, since each restart would repeat an overshoot.
  In any 24 hours, the first process spends at most one half, and all later ones together the other. A funding counts at once.
- **Rejected, by reasoning.** The whole percentage per day: a process that spends a full budget just before its restart makes that twice the limit. The balance of a day ago needs archive state.
  A temporary directory ends with a container. Fixed levels of the balance that fall with the clock need no state, but leave even an idle relayer without a budget once a day.
- **Cost.** With such a directory, 1 ether and 10 gwei, the first message after a start waits one to two hours, by calculation. A writable directory that a restart erases still looks like a first start.
- **Tests.** "spends at most its budget in any day of restarts ...", and "sends nothing at a restart ...". They replace the expected failure, which required a process without state to know its predecessor's balance.
