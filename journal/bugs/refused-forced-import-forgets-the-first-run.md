# A forced import that was refused erased the first run's record

**Found by** an independent, model-run test of [the fix that remembers refused imports](refused-import-is-not-remembered.md), which caused it.

**How it showed.** `import --prune` failed, and a writer added a segment. A run with `--force` was refused for a stopped server, and changed nothing. A run with no force then dropped the writer's segment.

**Cause.** A forced run after an unforced one is no retry, so its refusal replaced the record with a version later than the writer's.

**Fix.** A refused run never replaces the version in a record. A forced run that passes its check still does: it has overruled the writers before it, even if it then fails.

**Test.** `TestAForcedImportThatIsRefusedLeavesTheFirstRunOpen`.

**Cost.** After such a refusal, the next forced run is refused once if it would undo any writer since the first run.
