# Followers remembered a growing copy that was never there

**Found by** a model that read [the fix which caused it](commit-forgets-an-unlisted-furthest-copy.md), and shown in the roster's simulation. No release has it.

**How it showed.** A growing replica that had never loaded was unlisted. Minutes later its server stopped, and the leader changed. The new one recorded a copy there, which counts as up to date, so a replaying stream would need `force` to commit.

**Cause.** Every member notes an unlisting, and forgets the note when the record has it. The sequencer saw from the server's report that there was no copy, and recorded nothing.

**Fix.** The sequencer records every noted id, and then removes those that the report lacks.

**Test.** `TestEveryMemberForgetsAnUnlistedReplicaThatWasNeverLoaded`.

**Cost.** Two small versions for such a replica. A member that skips both by installing a checkpoint keeps its note, which errs toward waiting.
