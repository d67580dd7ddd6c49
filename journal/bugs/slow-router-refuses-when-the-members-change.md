# A change of members made a slow router refuse queries for a change that nobody had acknowledged

**Found by** an independent, model-run test of [the lease](no-hold-after-one-way-cut.md), which caused it.

**How it showed.** A large change was crossing a link of 30 kB/s, and its writer was waiting. A member that did not lead was replaced, and the router refused queries for 15 s.

**Cause.** When the members change, each counts the whole log as acknowledged, since it cannot know what a former member told writers. The sequencer's survey used that same figure.

**Fix.** The sequencer's survey is the greater of the head at its term's start and what this run has acknowledged. Whatever another member or an earlier run acknowledged is from before the term.

**Test.** `TestASlowFollowerAnswersBehindItsBacklogWhenTheMembersChange` in `test/feed`.

**Cost.** None.

## Open: the leader dies

If the leader is killed while the change crosses, the router holds its queries until it has the change, even once that member is back. Only the dead process knew that it had not acknowledged it,
so holding is the safe answer. `TestASlowFollowerAnswersBehindABacklogFromBeforeTheLeaderRestarted` is expected to fail.

One design, not built: a sequencer whose writer has waited a while commits "nothing above this version is acknowledged", and must withdraw that, within its term, before it acknowledges more.
The next term could then inherit that version in place of the head. It would have to show that no term of an earlier release, which ignores the record, came between.

A record in the member's own folder would be simpler, but a member may return from an old disk, with a record that it had since withdrawn.
Either design turns a mistake into a wrong answer, where today's cost is a wait on one slow router.
