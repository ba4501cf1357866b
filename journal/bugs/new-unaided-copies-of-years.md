# Unaided copies of years outlast the turnover (open)

**Found by** calculation, in the design of [sealed segments](../design/sealed-segments.md#a-higher-rate-from-peers), which also has the failed attempt at a higher rate.

**No fix.** With 10% joiners per epoch of 6 hours, over `f` members are copying once a copy takes 20 hours. The required link of 100 Mbit/s carries 900 GB in that time, and ten
years of 100 ms rounds have 962 GB. The archive grows without a bound, so a higher rate or a compression only moves the age at which this happens: a height's hash and two signatures,
128 bytes, are incompressible. A leaver that retired before its successors had the archive would break P4. That leaves an archive that no member holds whole, which is another product.

**Test.** `ten_years_of_short_rounds_are_copied_within_a_third_of_the_turnover` is expected to fail.
