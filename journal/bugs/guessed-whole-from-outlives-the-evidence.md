# An import's guess at whole_from outlived the evidence

**Found by** an independent, model-run test of the fixes to the Pinot import, the examples and the query commands.

**How it showed.** A stream that replayed three days was imported before its first commit, and again after. The history's half-pushed last day
was still read from the history: complete, with 40 of 100 rows.

**Cause.** The importer guessed `whole_from` from the time at which the consuming segments were made. A fresh stream and a replay have the same files until their first commit.

**What was tried.** The importer marked its guess, and removed it once each stream had committed a segment that ended by then. A replay that put old and new rows in one segment
looks just like a fresh stream with one late row, so the guess stayed. It was also wrong for all the time before that commit.

**Fix.** The importer never writes `whole_from`. It imports a consuming-only stream, leaves the halves unjoined, and prints the command that joins them with the operator's value. The first commit does not end that wait.
If the table is already joined, as when a stream is made again, the import is refused before it changes anything. It goes ahead once the operator has stated `whole_from` and named that stream, [even after a commit](refused-pinot-import-passes-after-the-first-commit.md).
The refusal says to import the history first. When the importer set `whole_from` ahead of the segments, a day that was half pushed at the last import was read from the history until the import ended.

**Tests.** `TestAnImportedBoundaryFollowsTheStream`. Its "spanning" and "late" cases have the same files, and differ only in the operator's word.

**Limit.** A stream that is first imported after a commit is joined, and taken to be whole from its start, as in any join.

**Cost.** One command for each new stream. Until then the hybrid name is unknown, or its imports are refused.
