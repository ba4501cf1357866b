# A stranger with a joiner's transport key passed the probe

- **Found by** a model that tested 0.4.0 with adapters on anvil.
- **Symptom.** A stranger registered a pending joiner's address, transport key and vote key under its own authentication key. The real joiner answered the probe, so a committee of four seated a member that never ran.
- **Cause.** The probe proved only the transport key, and a proof of possession can be copied with its vote key.
- **Fix.** In a probe's handshake, a node announces its vote key's signature on all three public keys. The handshake authenticates the transport key, and the authentication key signs the identity.
- **Cost.** One signature per start, and one pairing per `POST /v1/probes`.
- **Test.** `chain_api_refuses_unbound_foreign_and_altered_identities` probes a member with each other key replaced.
