# A revert missed a writer who changed a name that it had no op for

**Found by** an independent, model-run tester.

**How it showed.** A range compacted two segments, and then dropped the result by mistake. While its revert loaded, a writer added the result again: 60 rows for 30. Another order lost all of them.

**Cause.** A name that needs nothing can still block the others, but the sequencer guarded only the names in the ops.

**Fix.** The change that undoes the data also rests on those names (`premise.Watch`).

**Test.** `TestARevertKeepsASwapThatAWriterMendsMeanwhile`.

**Cost.** A query parameter between members, which the last release ignores. Past 4,096 such names, any change of their tables' data has the revert start again, so it may give up beside a busy writer.
