# Two errors quoted part of a secret

**Found by** models testing the clients and the connectors.

**How it showed.** `--url http://user:12,SECRET,x@host` printed `SECRET`. A key file given as the TypeScript anchor had its
first characters quoted.

**Cause.** The URL list is split at commas, and that fragment did not look like a URL. `JSON.parse` quotes its input.

**Fix.** Neither error quotes such a text.

**Tests.** `commands_authenticate_and_show_no_credentials`, and "quotes nothing of an anchor that is not JSON".
