# A relay's status page listed a healthy member as "not signing"

**Found by** a tester of 0.4.0, with one member whose blocks came 30 ms late.

**Cause.** Without `/v1/members`, the page has only the signer bitmaps. They hold the first quorum of votes, so they lack a distant member as they do a stopped one.

**Fix.** Unless the server has measured the member's participation, the page states only what it has verified, "In none of 20 certificates", and marks no fault.

**Test.** "names the members that no bitmap has without blaming them". It replaces a test that expected the blame.
