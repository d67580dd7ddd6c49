# A push taken back in two steps lost its last copy

**Found by** a model-run tester.

**How it showed.** With the live copy of a day lost, the history copy was unloaded if its drop came with a late file of another day, or if `history_table` was set back and the old table then dropped.

**Cause.** Any new history passed for a compaction. A former history is no table's half.

**Fix.** Only new history that meets the dropped time is a compaction. The former history has [a fix of its own](former-half-loses-its-last-copy.md).

**Test.** `TestALateFileOfAnotherDayDoesNotStandInForAPushThatIsTakenBack`.

**Cost.** None known.
