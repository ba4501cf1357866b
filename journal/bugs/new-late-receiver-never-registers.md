# A receiver without the roster that started just before the lead counted as absent

**Found by** a model that [reviewed the ceremonies](../reviews/0.5-speed-ceremonies.md), by reading. The simulator reproduced it.

**Symptom.** A member or joiner starts after the window of the early registrations has closed, and its chain node lacks the roster. The Open names its authentication key although it is running.
So its identity file decrypts that share, the handoff is not aggregated, and the next roster counts it as absent.

**Cause.** Without the roster, a receiver registers only when asked, and nobody asked after the window.

**Fix.** A member asks a receiver without a registration when it connects. That costs nothing while the receiver is down.

**Test.** `receiver_without_the_roster_that_starts_just_before_the_lead_registers`.
