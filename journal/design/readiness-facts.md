# Readiness as a function of facts

**Problem.** S15 is a safety rule, but lived in the validator. It derived 20 conditions from six components and from flags that
others set, mixed with disk timeouts. A model's design review found it; no test could call it without a whole validator.

**Decision.** `pelagic-safety/src/readiness` has two parts. `Settlement` follows the instances of earlier processes through four
phases, which replace an option and two booleans. `ReadinessFacts::list_unready_reasons` is a pure function. The signer takes the facts, so
no other crate can set the claim. The disk watchdog has the clock, and stays in the protocol.

| option | result |
| --- | --- |
| Pass the components to the function | Rejected: `pelagic-safety` would import the protocol. |
| Gather facts lazily, through a trait | Rejected: a test could not write a value down. The eager facts need no I/O. |

**Check.** The effect hashes of 1,500 mixed seeds and 300 seeds of `disk-losses` were the same before and after.

## A member was ready before the first final height

The refactoring kept a bug, which was fixed next. A peer without a vote reported height 0, so with `first_height` 1000 the 16 heights of the
pipeline had passed at once. Correcting the peer's report to `first_height - 1` would have fixed that case only: a peer that has
jumped also reports less than the final height. Each answer is now raised to the highest height that the own recovery found.
