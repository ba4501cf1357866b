# A stranger with a joiner's transport key passed the probe

- **Found by** a model that tested 0.4.0 with adapters on anvil.
- **Symptom.** A stranger registered a pending joiner's address, transport key and vote key under its own authentication key. The real joiner answered the probe, so a committee of four seated a member that never ran.
- **Cause.** The probe proved only the transport key, and a proof of possession can be copied with its vote key.
- **Fix.** In a probe's handshake, a node announces its vote key's signature on all three public keys. The handshake authenticates the transport key, and the authentication key signs the identity.
- **Cost.** One signature per start, and one pairing per `POST /v1/probes`.
- **Test.** `chain_api_refuses_unbound_foreign_and_altered_identities` probes a member with each other key replaced.

## What remains

A committee of 7 or more probes no joiner. A partial copy that is seated there bars the real joiner (`partial_key_match`) until another joiner replaces it.
`joiner_replaces_the_absent_member_that_has_copied_its_key` is expected to fail.

One attempt let a joiner share a transport or vote key with a member that the roster removes. That test then passed, and the joiner got its share. But the reverse roster, in which a stranger
copies an honest leaver's transport key, made a member penalize that leaver for an invalid registration, so the attempt was undone. The exception must therefore cover only an absent
member that is not elected. That needs the absent indices in `Succession::submit_roster`, and an election rule that gives the joiner exactly that seat. Neither was built.

## An attempt in the election

The second attempt gave a shared key to the lowest registration id among the candidates with enough stake for a seat. The 52 tests of the election passed. With seven members, the seat went to:

| The copy registers | Its stake | Present rule | Attempt |
| --- | --- | --- | --- |
| Later | Higher | **The copy** | The joiner |
| Later | Lower | The joiner | The joiner |
| First, from the mempool | Higher | **The copy** | **The copy** |
| First, from the mempool | Lower | The joiner | **The copy** |

It was undone: the lowest elected stake could then bar any joiner. No rule of the election can do better, since the first and last rows are the same registrations with the roles exchanged.
Probing only on a conflict fails too, by reasoning: a stranger with two identities of one key could answer half of the adapters, and so prevent every roster.

A fix exists, and was not built. The identity must prove possession of its transport and vote keys, bound to its authentication key. The transport key is X25519, so that needs a new signature scheme and a new identity format.

## Why no rule without a new format helps

All by reasoning. The two registrations differ in no certified fact but their order and stake, and the table shows that neither identifies the owner. The only certified sign of life is `absent_indices`, one epoch after the copy is seated.

| option | why not |
| --- | --- |
| Evict an absent member that shares a key with a candidate | It would end the bar after one epoch. But any stranger with the lowest stake could copy the key of a correct member that has missed one handoff, and take its seat; the first attempt showed that the member is then penalized too. |
| Seat neither | Any stranger could bar any joiner, without outbidding it. |
| Seat both, and match members by all three keys | A handshake proves only the transport key, and a vote only the vote key, so the owner's messages would count for two seats. |
| Let `proof_of_possession` cover all three keys | That is a new format in the old field, and protects only the vote key. |
