# A second commit passed after one that kept the name

**Found by** an independent, model-run tester.

**How it showed.** One writer kept the growing segment's name, under `if_version`. Another then committed the same rows under a new name: 140 rows for 100.

**Cause.** The first commit's guard does nothing for a later one, which still finds the name.

**Fix.** The store records that a successor kept the name, for as long as that name is growing. Its commit then needs `if_version` or `unchanged_since`.

**Test.** `ops/testdata/second_commit.txt`.

**Cost.** One fact for each such segment. Names that were kept under the last release are not on record.
