# An update that waited for a proof had a stale certificate

- **Found by** a model testing the clients.
- **Symptom.** After each proof request, the next update was one destination block old when it was sent.
- **Cause.** The relayer selected the certificate before it acquired the account's lock.
- **Fix.** It selects it while it holds the lock, at no cost.
- **Test.** "sends the newest certificate after an update has waited for a proof", in `ethereum/test/relayer.test.ts`.
