# Progress passed a record that waited for a wider column

**Found by** an independent, model-run tester.

**How it showed.** With bad records set aside, the first 9.99 in a column of integers was missing from answers whose `progress` was past it.

**Cause.** Servers set aside whatever the present columns refused. Only the sealer asked whether others would hold it.

**Fix.** Every reader stops before a record that needs other columns, under either setting.

**Test.** `TestARecordThatWaitsForAWiderColumnIsNotSetAside`.

**Cost.** While `ingest` is stopped, such a record stops its partition.
