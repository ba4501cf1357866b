# A range followed the chain's tip

**Found by** a model testing the clients and the relay.

**How it showed.** With an endpoint that answered in 600 ms, a range of 1,000 on a chain of 30 heights had no result in 40 s,
in either client.

**Cause.** Only an empty page ended a range, because a short one may be truncated. A new height became final during each
request.

**Fix.** After its second short page, a range asks for the latest height once, and ends when it reaches that. Ending at the
first short page would let a truncating proxy shorten the result, and asking at the first would add a request to the usual
case.

**Tests.** `range_ends_although_the_chain_grows_during_each_request`,
`range_is_complete_from_one_endpoint_that_truncates_every_page`, and their counterparts in `endpoints.test.ts`.
