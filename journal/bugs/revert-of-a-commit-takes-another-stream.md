# The revert of a commit took another stream with it

**Found by** a model that tested fixes on real processes. 31564537 has it too.

**How it showed.** A revert spanned a commit and the start of another stream, and neither had a partition number. It dropped that stream with no `force`: 110 rows for 180.

**Cause.** Any growing segment of the commit's partition passed for its successor.

**Fix.** In each partition, as many growing segments must return as go.

**Test.** The case "another stream" in the sequencer's `live_drops_test.go`.

**Cost.** In a live half, the revert of a shard's split needs `force`.

**Open.** If the commit had no successor, the counts balance, and the other stream still goes: `TestARevertOfACommitWithNoSuccessorTakesNoOtherStream`. No fix was tried, for lack of time.
