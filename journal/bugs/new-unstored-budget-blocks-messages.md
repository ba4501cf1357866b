# A message above an unstored budget blocked all others

- **Found by** [the review](../reviews/0.5-connectors.md).
- **Symptom.** With an unusable state directory, a message with a gas limit of 5,000,000 held back a cheap one that the budget covered. One above half of the daily percentage would do so forever.
- **Cause.** That budget allows no overshoot, and was compared only with the first message.
- **Fix.** A batch takes only messages that the budget covers. A full window of 128 expensive ones still delays the rest, like any flood.
- **Test.** `messages.test.ts`: "delivers past a message that its budget does not cover ...".
