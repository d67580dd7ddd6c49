# A returning router waited for its own member

**Found by** [a rehearsal on 13 machines](../five-times-the-fleet.md#the-rehearsal-on-13-machines).

**How it showed.** When a zone returned, its routers held queries for 0.35 to 0.41 s.

**Cause.** They followed their own zone's member, which was as far behind as they were, and gave it the usual 300 ms to deliver.

**Fix.** A router whose lease has run out leaves at once a member that lacks what another has. It stays if that member's word may be queued behind a backlog.

**Cost.** After an outage of the whole store, a router may leave a member that is only a moment behind. It goes back after 20 s.

**Test.** `TestAFollowerThatHoldsQueriesDoesNotWaitForAMemberThatIsBehind`. The rehearsal was not repeated.
