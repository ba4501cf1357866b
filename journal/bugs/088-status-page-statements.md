# Five wrong statements of the status page

**Found by** a model testing the status page in Chromium.

**How it showed.** A cut-off server called a final height "not final yet". With 12 s rounds, killed members stayed "Signing"
for 235 s. The filter "Reachable" matched "Unreachable". A joiner counted itself as a member. After a change of anchor, a
lookup spoke of the old chain.

**Cause.** The lookup ignored the diagnosis. A vote outweighed a failed probe for 20 heights of any length. The filter
matched substrings. The count was always the peers plus one.

**Fix.** The lookup's verdict is rendered with each diagnosis. A vote outweighs a failed probe for 10 s or two rounds. A
state matches from the start of a word. The count is `reachable_members`, or else adds one only for a member.

**Tests.** The last five tests of `incident.test.ts`, in Chromium.
