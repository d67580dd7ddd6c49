# A range forgot the progress that it was owed

**Found by** a model that wrote the test for a known issue. [An earlier fix](returned-copy-misses-a-later-namesake.md) had closed that issue for a volume that went away first.

**How it showed.** Over 512 segments are dropped. One's name is added again, and replaced by a growing segment. Once that namesake's entry had gone, the first copies could be unloaded, and their server retired, before the stream had read their rows.
So it was if their volume then went away and returned.

**Cause.** A range kept only the first id of its namesakes' successors, and not the progress that they owed.

**Fix.** It keeps the first such progress too, and hands it to its heirs. Any will do, since each is later than the range's last row.

**Test.** `TestACopyWaitsForTheStreamThatReplacedItsNamesakeOnceThatEntryHasGone` failed before.

**Cost.** Every newer growing segment of those tables is held to that progress. A leader of 31564537 drops the field from an entry that it rewrites.
