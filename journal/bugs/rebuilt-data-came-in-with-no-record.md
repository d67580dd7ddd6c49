# Rebuilt data came in with no record

**Found by** an independent, model-run tester, in three forms.

**How it showed.** A late file that a rebuild had read was added with a true `if_version`, and counted twice: after `table convert`, after the rebuilt table was joined as a history,
and after the rebuild was reverted and that revert was reverted too.

**Cause.** Only the version with the rebuild's own ops left a record. These three also make queries read rebuilt data, and left none.

**Fix.** Each records the time as rebuilt. A conversion records all before the history's end. A join gives each half the other's unsettled times. A revert records the sealed segments that it brings back
to a rebuilt time, or to a dropped table that had any.

The other design was to have every add, import and rebuild look at the records of both halves. It needs no record at a join, but changes five readers, and members of the last release would not follow it.

**Test.** `TestALateFileIsNeverListedBesideRebuiltData`, and `convertAt48` in `test/cli`.

**Cost.** A guarded add that read the store just before a join or such a revert gets 409, though it may know of the rebuild itself.
