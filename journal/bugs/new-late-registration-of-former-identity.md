# Without a checkpoint, a new registration can seat a former identity (open)

- **Found by** a model reading [the fix for older joiners](new-first-network-refuses-older-joiner.md), whose cost it is.
- **Symptom.** After a recovery with `--first-height`, the adapter admits a former identity whose keys the contract first sees after the new members', as a new contract does.
- **Cause.** A first network's joiner with older keys gives the same genesis and registrations, so no rule is right in both.
- **Decision.** Both rules were built. Refusing fails a first network in documented use, in 2 of 2 runs. Admitting needs a recovery that omits `--checkpoint`, and a new stake on the old identity.
  Whoever holds a leaked key can sign and stake again under either rule.
- **Test.** "seats no former identity that is first registered ...", in `ethereum/test/roster-submitter.test.ts`, is expected to fail.
