# A waiting member passed for an empty store

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The first member in `--stores` restarted while cut off from the other two, which had a quorum. `table list` printed no
tables and `status` no servers, and both exited 0.

**Cause.** `/v1/cluster` answers in an outage on purpose, and `Store.Cluster` took the first answer.

**Fix.** If that answer has no quorum, `Store.Cluster` asks every member, and takes one that has, or else the latest. `Store.CurrentCluster`
waits for a quorum, and serves the commands that act on tables. If no member has loaded the placement, `status` shows what each node says of
itself and exits 1.

**Tests.** `TestAWaitingMemberDoesNotPassForAnEmptyStore`, `TestTheClusterIsShownByTheMemberThatKnowsMost` and
`TestNoTablesAreListedWithoutAQuorum`.

**Cost.** With no quorum, `status` takes up to 2 s longer, and `table list` and `partition --table` fail. `status --json` still has the
tables.
