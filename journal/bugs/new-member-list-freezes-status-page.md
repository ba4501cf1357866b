# A malformed member list froze the status page

- **Found by** a model testing [the fix for a lying upstream](new-lying-upstream-controls-status-page.md).
- **Symptom.** A relay forwarded `/v1/members` with a null entry. The page's height stopped, and its badge said "Live" 25 s into a stall. A ceremony with a null epoch froze the table of ceremonies.
- **Cause.** The page assessed the members before it rendered what it had verified, and converted a null epoch to an integer.
- **Fix.** It assesses them after the figures and the diagnosis. A null epoch counts as none.
- **Tests.** `incident.test.ts`: "... beside a malformed member list", "lists a ceremony whose epoch is null".
