# A late file passed a rebuild of the other half

**Found by** an independent, model-run tester, in three forms.

**How it showed.** A guarded rebuild of a history read a late file, and the file's guarded `add` to the live half passed too, in either order. So did a `backfill` of the file after a rebuild
had taken a live segment into the history, and a rebuild of the live half with the file after a swap. Complete answers counted its rows twice, for good.

**Cause.** A rebuild claimed and recorded its range in its own table. It reached the live half only if it had a `backfill`, and never reached the history from the live half.

**Fix.** A rebuild that is no `compaction` claims its range in every table that is read with its own, and records it there. A guarded `backfill` records its time in both halves.
An add that comes with the drop of a segment of its time from the other half is a handover, and passes as a `replace` does.

**Test.** `TestALateFileIsNeverListedBesideRebuiltData`.

**Cost.** A compactor that gives `unchanged_since` and no `compaction` now gets 409 when the other half changes in its range. Of two guarded backfills of one time that read the same version,
the second gets 409, and must read again. `rebuilds_settled` is set on each half that takes plain adds.
