# `verify-evidence` accepted a double vote of another chain

- **Found by** a model testing the operator's tools, on processes.
- **Symptom.** A member voted twice on a trial network with the keys, chain id, first height and epoch length of production. With a public certificate of
  production in place of the trial's, the proof verified against production's anchor.
- **Cause.** Votes sign the genesis hash, which the anchor lacks. The verifier computed it from fields of the proof that nothing authenticated. An invalid dealing's Open was tied to no chain at all.
- **Fix.** The group key already commits to the genesis hash: certificate, `transcript_root`, Open, registration. The document gains `chain_binding`, with the
  two preimages, and a registration in each Open must verify under the proof's genesis hash. `proof` and `version` are unchanged, so 0.4.0 still reads it.
- **Rejected.** Always requiring the genesis file, which would break every script that verifies a proof.
- **Cost.** A proof is larger by a sharing and an Open. One that 0.4.0 exported, or whose sharing 0.1 made, needs `--genesis`.
- **Tests.** `double_vote_of_another_chain_with_the_same_keys_is_invalid`, and `dishonest_member_is_proved_offline` for both kinds on processes.
