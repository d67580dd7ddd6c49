# A router that could hear the store, but not reach it, refused queries

**Found by** an independent, model-run test of [the lease](no-hold-after-one-way-cut.md), which caused it.

**How it showed.** A proxy stopped all that a router sent, while ten changes a second still reached it. It held and refused queries for 9 s, where it should have answered and gone stale.

**Cause.** The changes counted as contact, and no question got through to renew the lease. Members kept sending until the silent session expired, after 10 s.

**Fix.** A member sends no more of the log to a follower that it has not heard for 700 ms, and resumes with its next message. The router cannot decide this itself: to it, lost questions
look like answers that are queued behind a backlog, and then it must hold.

**Test.** `TestAFollowerThatIsNotHeardIsSentNoLogToTakeForContact` in `hub`.

**Cost.** Queries wait about 0.3 s, between the end of the lease and the end of contact. A backlog that was sent before the cut still counts as contact for as long as it arrives.
