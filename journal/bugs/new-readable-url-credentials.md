# The packaged services exposed URL credentials to every local user

- **Found by** a model testing the operator's tools, by reading.
- **Symptom.** The runbook wrote `relay.env` with mode 644, and put the relay's and the relayer's URLs in options, which `/proc/PID/cmdline` shows.
- **Cause.** The relay had no variable for its upstreams, and the runbook did not use the relayer's.
- **Fix.** The runbook uses `PELAGIC_UPSTREAM` and `PELAGIC_RELAY_URLS`, in files with mode 600. Installing a package removes other users' access to
  existing files. The relay's unit hides other processes, as the others do. The `curl` examples no longer put a token on the command line.
- **Tests.** `check_isolation` and `check_reinstallation`, in `deploy/test/main.py`.
- **Cost.** URLs in an existing `*_OPTIONS` still work, and stay visible until the operator moves them.
