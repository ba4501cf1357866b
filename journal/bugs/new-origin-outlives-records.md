# A relay's origin file outlived its records

- **Found by** a model reading the fix of `bug-021-relay-latest-decreases.md`.
- **Symptom.** After `rm history/*.bin` and two starts, a relay served a trailing upstream's `latest` after 96 ms, instead of waiting 10 s.
- **Cause.** The first start stored some heights, and the second found them beside a valid `origin-v1.json`.
- **Fix.** A start that must wait deletes that file durably, before it stores anything.
- **Test.** `restart_does_not_end_the_wait_of_a_relay_whose_records_were_deleted`.
- **Cost.** One directory sync in such a start.
