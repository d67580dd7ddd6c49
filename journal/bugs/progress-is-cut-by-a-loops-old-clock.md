# An answer's `progress` was 1 ms below its one reply's

Found by the project's own earlier runs. The audit saw it once in 81,882 answers.

**Cause.** A progress is cut to the present, so that it is never in the future. The present was the loop's clock, which stands still during a turn,
and a reply can be made after that was read. This comes from reading the code: 9,600 queries to a server that gave the present time did not show it.

**Fix.** The router reads the clock again for a reply whose progress is ahead of the loop's.

**Test.** `TestAReplyMadeDuringATurnIsNotTakenToBeFromTheFuture` in `router`.

**Cost.** One reading of the clock for such a reply.
