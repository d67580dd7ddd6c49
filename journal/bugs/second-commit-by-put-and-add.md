# A second commit passed if it was not spelt as a replace

**Found by** an independent, model-run tester.

**How it showed.** Two writers sealed one growing segment by a `put`, and added a successor. Both passed: 160 rows for 100.

**Cause.** The check read `replace` ops.

**Fix.** It reads the change's effect on each table, on the true head.

**Test.** `ops/testdata/second_commit.txt`.

**Cost.** An unguarded change that replaces a sealed segment can no longer start a second stream in a partition as well.
