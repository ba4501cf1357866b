# The limited link's test failed on a loaded machine

- **Found by** CI: `limited_link_carries_the_history_about_once` counted 651 KB, above its limit of 450 KB.
- **Cause.** The test was wrong. Its member must return when 390 of 400 heights are final, but returned at a fixed time. If the others lagged,
  it voted on the remaining heights over the slow link, and that traffic counted as history.
- **Fix.** A fault can last `until_height`, and this one does. The seed, the workload and the limit are unchanged, and so is a run without lag.
- **Test.** Beside 12 busy loops on three cores, at three priorities, the former scenario received 238, 739 and 910 KB, and this one 230, 341 and 284 KB.
  Unloaded, six runs of the former received 204 to 233 KB.
- **Limit.** With about a fiftieth of a core per process, four runs stayed below 211 KB, but reached the run's timeout.
