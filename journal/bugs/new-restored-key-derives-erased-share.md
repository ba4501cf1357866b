# A restored data directory derived an erased share again

- **Found by** a model testing the operator's tools, on real processes.
- **Symptom.** A member missed a handoff, returned and erased its old share. After a restore of `data/`, its start erased that share again, and stored it within 1 s.
- **Cause.** An absent receiver inherits its decryption key, so that key outlives the share and is not listed as erased. The restored journal had the sub-shares. The list was consulted only at the start, and the write then removed the digest. `bug-103` had met this mistake before, and only changed the order of erasures.
- **Fix.** Derivation consults the list, and treats a listed share as unobtainable. It is the only way in which the protocol can produce one secret twice; the others are random. An initial key that an operator supplies again is still imported, and derives no listed share.
- **Test.** `inherited_key_in_a_restored_data_directory_derives_no_erased_share`.
- **Cost.** One hash per share. A share is listed only under S10, so no live one is refused. The backup itself still holds the share.
