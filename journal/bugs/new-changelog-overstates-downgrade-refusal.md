# The changelog said that every earlier build refuses a converted directory

- **Found by** a model testing the operator's procedures.
- **Symptom.** After an upgrade, the build 68c4377, started without the upgrade settings, opened the directories of 6 of 6 nodes. af20bb4 refused them.
- **Cause.** 68c4377 has wire version 5, but the same data format, 4.
- **Fix.** The changelog names the builds that refuse. The product is unchanged, so there is no test. After the new binary was installed again, the tester's other checks passed.
