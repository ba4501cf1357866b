# A newest-only watcher ignores a mark that is raised during its query

**Found by** a model checking the promises, on processes, in about 1 of 70 runs with a slow relay. It is not changed, and has no expected-failure test.

**Symptom.** `watch --latest` printed 1261 one second after `get` had stored and printed 1263. The two calls overlapped.

**Cause.** `read_newest` reads the mark once per result, and then queries until it has reached that.

**No exact fix exists.** Another process can raise the mark between any check and the return, so a result can only respect a mark that was read during its call. `get_latest` has the same rule.

| option | why not, by reasoning |
| --- | --- |
| Read the mark again after each query | A process with a faster server would starve the watcher, without an error. `latest_returns_while_another_process_keeps_raising_the_mark` forbids that for `get_latest`. |
| The same, a few times | It multiplies the latency in just that case, and then returns the same kind of result. |
