# A drain passed a silent server that had an external segment's last copy

**Found by** reading what [an earlier fix](drain-clears-only-copy.md) had left.

**How it showed.** A segment was forced onto an external server, and its old server kept the last real copy. `tidemark drain` refused that server while it answered, but passed it
when it was paused or stopped. The `drain` op in `/v1/changes` always passed it.

**Cause.** For such a segment only the server's own listing can tell. No answer counted as "no copy", and only `/v1/drain` asked.

**Fix.** A member sends both forms through `writeDrain`, which asks. With no answer, `ops.CheckUnanswered` refuses while any segment is on external servers alone and its old copies may
not be unloaded yet. The sequencer applies the same check to a server that is not alive.

**Tests.** `TestNoFormOfDrainPassesAServerThatMayKeepAnExternalSegmentsLastCopy`, and `TestADrainIsKnownHoweverItIsSpelled`.

**Cost.** In a store with such segments, draining a dead server needs `force`, even if it never had one of them. A member reads each change up to its first op's kind.

Two holes were left, and have their own accounts: [retiring such a server](retire-passes-an-external-segments-last-copy.md), and [another server's listing](drain-believes-another-servers-listing.md).
