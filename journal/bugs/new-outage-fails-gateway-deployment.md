# An outage of 16 s failed `deploy-gateways` after its creations

- **Found by** the tester of [the wait for finality](new-creation-dropped-after-deployment.md), which caused it.
- **Symptom.** If a server refused requests for 16 s of the wait's 15 minutes, the command exited with 1 and an empty standard output, although its contracts were paid for.
- **Cause.** The wait's reads had the ten attempts of a creation.
- **Fix.** They are repeated 600 times, about 15 minutes. The first read, which detects a chain without the tag, keeps ten attempts.
- **Test.** `gateway-deployment.test.ts`: "outlasts an outage ...".
