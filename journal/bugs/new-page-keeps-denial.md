# The status page kept "not final yet" for a final height

- **Found by** a model testing the status page.
- **Symptom.** A lookup on a relay that was cut off turned into "not final yet" when the relay recovered, beside a higher final height.
- **Cause.** The denial was stored, and only masked during the fault.
- **Fix.** The page repeats a denied lookup once its verified height reaches that height.
- **Test.** "verifies a height that was denied, once the server has it".
- **Cost.** None.
