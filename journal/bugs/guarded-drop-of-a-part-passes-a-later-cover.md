# A guarded drop of a part passed a later cover

**Found by** a model-run tester.

**How it showed.** A job saw a part past the boundary, and dropped it with `if_version`. A cover got in first, and both passed: a complete 250 rows for 300.

**Cause.** A cover claimed that its history had stayed. A drop made no claim about the boundary.

**Fix.** A guarded change that takes history from behind the boundary claims that no cover or join has passed that time since. To rest on the boundary itself would have refused a compaction of old days after each night's cover.

**Test.** `TestAGuardedDropIsRefusedOnlyIfItsTimeWasCoveredSince`.

**Cost.** Such a change reads the log since its version twice, mostly before its turn.
