# A joiner counted toward `wrong_anchor`

**Found by** a model that tested dishonest members.

**Symptom.** One of four members and one joiner had another anchor. Every correct validator reported `wrong_anchor`, and advised
deleting its history.

**Cause.** The threshold `f + 1` holds for one committee, but was applied to all admitted peers. `wrong_wire_version` had the same mistake.

**Fix.** Both count only the members of the current committee. The metrics still count all admitted peers, as documented.

**Test.** `only_members_count_toward_a_wrong_anchor` in the node's `operation.rs`.

**Cost.** The node lists its peers' announcements once per second.
