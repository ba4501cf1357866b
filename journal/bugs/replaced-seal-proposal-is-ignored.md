# Reviewers ignored a seal's replaced proposal

**Found** by tracing `witness_that_answers_only_the_reviewers_…`, which failed on 3 to 6 of 12 seeds.

**Cause.** A proposer replaced its proposal exactly one turn after the first, and a reviewer accepts that only one turn after it got the first. Each broadcast has another order, so
about half of the reviewers ignored it, and the seal took two more turns.

**Fix.** A repetition also waits for one broadcast and one round trip. That test now passes 60 of 60 runs. Halving the reviewer's time worked too, but doubles what a dishonest proposer can make it verify.
