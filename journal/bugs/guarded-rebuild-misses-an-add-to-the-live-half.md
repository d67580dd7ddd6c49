# A guarded rebuild missed an add to the live half

**Found by** a model-run tester.

**How it showed.** Under `handover=segments`, a history was rebuilt from its sources while a late file was added to the live half. Both were guarded, and both passed: 320 rows for 300.

**Cause.** A rebuild claimed its range in its own table alone.

**Fix.** With a `backfill` it claims that range in the live half too. A compaction does not, or a stream that commits late rows would keep refusing it.

**Test.** `TestARebuildWithABackfillIsGuardedAgainstTheLiveHalfToo`.

**Cost.** A rebuild that reads other sources than segments must send a `backfill` to get this guard.
