# An import committed half of its swap

**Found by** an independent, model-run test of imports and reverts.

**How it showed.** In a file imported with `--prune`, `month` took the place of `day-1` and `day-2`. While it loaded, a writer compacted the two days.
Both were acknowledged. The import left out its two drops and added `month`, so complete answers had 402 rows for 202.

**Cause.** An import gave way segment by segment, but a swap means something only as a whole. A large one ignored its stage's `displaced` note too.

**Fix.** An import that both takes data and gives data, in any tables, is a swap. If a writer changes any segment whose data it takes or gives, it changes no
data, counts all of that as kept, and says that the file is out of date. Its stage is begun as whole, so the sequencer refuses the switch on the true head.
An import that only adds, or only drops, still gives way line by line. So do lines that keep their data.

**Tests.** `TestAnImportThatLosesToACompactionChangesNoData` and `TestAStagedImportThatLosesToACompactionChangesNoData`. Two older tests asserted that part of a
swap commits. They make the same writes beside imports that are no swap, or beside segments that the swap leaves alone.

**Not chosen.** Discarding the stage at once. An operator who interrupts the import just then never sees the error, and would run it again as a new import
that undoes the writer. While the stage lasts, the same file is refused again.

**Cost.** An import can lose to a compaction, a stream's commit or retention, however large it is. What it staged stays on servers for five minutes, or until
the next large import of those tables.
