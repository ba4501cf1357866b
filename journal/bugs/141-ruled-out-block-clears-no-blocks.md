# A repeated block of a lost fork kept a stalled network ready

- **Found by** a model's check of a record of requests.
- **Symptom.** With no final height for 30 s, every validator had no problem, and `/readyz` 200.
- **Cause.** Every submission counted as progress unless it was known to repeat a final block. Any two ruled-out blocks in turn defeated that, also above the final height.
- **Fix.** The default is reversed. A block is progress only if it is a new candidate, is the first timely copy of a final block, or is above the last such block.
- **Test.** `repeated_blocks_of_a_lost_fork_are_no_progress`.
