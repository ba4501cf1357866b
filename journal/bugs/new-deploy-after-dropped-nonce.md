# `deploy` created two contracts after a reorganization dropped the preceding nonce

- **Found by** a model testing the connectors.
- **Symptom.** It sent the deployment again with the lower nonce, which also unblocked the pending one. The relayer paid twice in the same way.
- **Cause.** Each attempt took the lowest unused nonce, whatever was pending above it.
- **Fix.** The sender remembers the highest nonce that it has sent, and fills a lower one with an empty transfer.
- **Failed attempt.** One nonce per call object missed a proof request that was repeated after a timeout.
- **Test.** "deploys one contract if a reorganization drops the preceding nonce", and "fills a dropped nonce below ...".
- **Cost.** 21,000 gas per dropped nonce.
