# A revert hid a topic's sealed column

**Found by** an independent, model-run tester.

**How it showed.** A revert took in the version that had added a field. The column went, with no warning, though sealed files had its values. It came back with another type, and then queries of it failed.
A revert of a new partition left the table stuck.

**Cause.** A revert keeps segments that have been sealed since, and still takes back the settings. `ingest` took the columns and the number of partitions from those.

**Fix.** A growing segment's `uri` has both, so it has the last word, and `ingest` mends the settings from it. The setting for the number of partitions is gone.

**Test.** `TestRevertedSettingsAreMendedFromTheGrowingSegments`.
