# The adapter read a roster from an abandoned fork

- **Found by** a model testing the connectors.
- **Symptom.** One backend of the endpoint was on an abandoned fork, on which a candidate had registered. That candidate got a seat.
- **Cause.** The adapter compared a block that it read by number with the certificate, and then read the state of `latest`, which did not
  descend from that block.
- **Fix.** The compared block is the [ancestor](../design/header-ancestry.md) of the head whose state is read. On a fork, the step ends with
  `chain_diverged` before any registration is read or cached.
- **Test.** "reads no registrations from a head that does not descend from the certified block", in `ethereum/test/roster-submitter.test.ts`.
- **Cost.** With a tag, the headers between it and `latest` are read early, once per epoch.
