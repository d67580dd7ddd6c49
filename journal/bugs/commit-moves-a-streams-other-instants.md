# A commit moved a stream's instants, but for the table's time

**Found by** an independent, model-run tester of SQL clients.

**How it shows.** A stream had two equal `TIMESTAMPTZ` values, and was committed with pyarrow's file, which has no zone. In New York they were then five hours apart.

**Cause.** Servers read such a file in UTC only for the table's time, and for a hybrid table's history. Other columns followed the rule for folders, which takes the query's zone.

**Fix.** Each zoned column of a table that no folder describes is marked as unlike. An order now carries those marks for joined tables too, since servers may join a stream that has ended.
To go by whether a table has a growing segment would have moved the rows at its last commit.

**Test.** `TestOnlyAFoldersTableReadsTimesWithNoZoneInTheQuerysZone` and `TestAJoinedTableKeepsItsUnlikeColumns`.

**Cost.** None. A server of 31564537 passes over the marks, and answers as before until it is upgraded.
