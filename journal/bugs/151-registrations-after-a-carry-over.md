# 151: The registrations after a CarryOver were not spaced

- **Found by** a run of 400 on 24 hosts. With the epoch's first height, each member sent up to 177 registrations per second, 14,000 streams connected within 2 s, and heights took 1.7 s.
- **Cause.** No refresh had a spacing, because a returning member awaits it. But the refresh after a CarryOver needs no request, and starts on all members beside the seal and the report.
- **Fix.** Its registrations take the longest spacing: 30 ms per peer at 400 members.
- **Cost.** By calculation, that refresh opens about 10 s later at 400 members. Below about 160, the usual pace is slower than the spacing unless the refresh's rate is high.
- **Test.** `registrations_of_a_refresh_are_spaced_only_after_a_carry_over`. The cluster run was not repeated with the fix.
- **Unchanged.** A requested refresh keeps the usual pace of at least `n` × 12 µs per peer. After 133 disks were wiped on 24 hosts, it sent up to 530 messages per member and second, and those heights took at most 353 ms.
  Spacing it by its rate would add about 3 s to the shares' 22 s.
