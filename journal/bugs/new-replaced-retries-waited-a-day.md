# Two lost retries delayed a message for a day

- **Found by** a model testing the fix of [the unbounded retries](new-unbounded-retries.md), which caused it. No release has it.
- **Symptom.** The endpoint lost two retries of a repaired recipient's message, and deliveries of other messages took their nonces. The relayer had paid for no retry, but sent no third.
- **Cause.** The limit counted each nonce with which a retry was prepared.
- **Fix.** The sender reports a call whose nonce it has spent with another, and that nonce no longer counts.
- **Cost.** A retry that is included while its replacement is pending is paid for and not counted. It needs a timeout or a failed request first, so the backoff still bounds it.
- **Test.** `ethereum/test/message-retry.test.ts`: "retries a message whose lost retries were replaced by deliveries".
