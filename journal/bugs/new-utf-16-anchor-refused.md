# The command line refused an anchor in UTF-16

**Found by** a model that tested the verifiers with files as users save them. PowerShell redirects output as UTF-16. The C and Python verifiers accepted such an anchor, and `pelagic verify` a certificate.

**Cause.** The operator's files and a proof of an offense each had their own decoding, which knew only UTF-8.

**Fix.** Both use `decode_text`, like the verifier.

**Tests.** `verify_reads_every_form_of_a_certificate` and `dishonest_member_is_proved_offline`.
