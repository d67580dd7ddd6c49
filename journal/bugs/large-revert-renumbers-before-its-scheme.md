# A large revert renumbered segments before it brought back their scheme

**Found by** an independent, model-run test of imports and reverts. Release a98e576 has it.

**How it showed.** A table's partition function was changed, its segments were renumbered, and `partition_former` was cleared. During a large revert of that, 52 of 146 queries by key were complete and skipped segments.
After Ctrl-C the table stayed that way. Loose ends likewise came back before the `end_slack` that covers them.

**Cause.** A segment that keeps its data is put back part by part, like a move. The settings came only after those parts, or, for a strict table, in no particular order among them.

**Fix.** Each part that changes a segment's partition or range also sets the table's `partition_former` to cover the earlier schemes, and raises `end_slack` if the revert will. An import already did the first.
A strict table's ranges go back in the first pass, ahead of settings that may lower the slack. Its second pass follows the settings, whether or not there is data to switch.

**Tests.** `TestALargeRevertRenumbersNoSegmentBeforeItsTableKnowsTheScheme` and `TestALargeRevertKeepsLooseEndsUnderTheirSlack` check every version that the revert makes.

**Not chosen.** One change of settings ahead of the parts. A writer could clear the setting between two parts unnoticed, and a part with numbers past the present count must state the schemes itself.

**Cost.** One more op in such a part. A revert that stops early leaves a scheme in `partition_former`, or a larger slack, so queries read more than they need until it is run again.
