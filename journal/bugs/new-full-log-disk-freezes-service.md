# A full log disk froze the adapter and the relayer

- **Found by** a model testing the connectors.
- **Symptom.** With the standard error on a full disk, the process stayed alive, submitted nothing and did not answer `/healthz`. Two such adapters of four stopped finality.
- **Cause.** The log stream had no error handler. The uncaught error started an exit, whose final flush retried the write forever.
- **Fix.** A failed write drops the buffered lines and opens a new stream, so logging resumes with the next line that fits.
- **Test.** "submits blocks while its log's disk is full", in `ethereum/test/adapter.test.ts`.
- **Cost.** Those lines are lost.
