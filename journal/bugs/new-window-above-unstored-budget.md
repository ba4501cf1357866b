# 128 messages above an unstored budget blocked later ones

- **Found by** a model testing [the fix for one such message](new-unstored-budget-blocks-messages.md).
- **Symptom.** With an unusable state directory, a message that the budget covered waited behind 128 that it did not, and not behind 127.
- **Cause.** The queue's window was always the first 128 pending nonces.
- **Fix.** The queue remembers the gas of each message that the budget did not cover. Those come last in the window, cheapest first, until it covers them.
- **Rejected, by reasoning.** Deferring them like failed ones: a flood's proofs would all stay in memory, and a funding would take up to a minute to count.
- **Test.** `message-budget.test.ts`: "delivers past a full window ...".
