# Eight tests failed now and then, through their own fault

**Found by** CI, and by runs of the whole suite under load. An independent, model-run test traced the first two.

| Test | Cause | Repair |
| --- | --- | --- |
| `TestRecentVersionsStayWithinTheirBudget` | It compared two readings of a heap that its store shares. A member whose thread was held up kept an old array of its log, 155,648 bytes, which then counted twice. With starved threads it failed 3 runs of 30. | It stops everything, and measures what forgetting the recent versions frees: 383,000 bytes, give or take 1,000. The budget is the same. It then failed 0 of 30. |
| `TestTwoBalancersThatAreKilledUnderFaultsBreakNoPromise` | Its last assertion forbade extra replicas that the balancer rightly keeps while the load's heat is on record. [The lab's checker](checker-remembered-a-down-server-as-whole.md) was also wrong. Neither is proved to be what CI met. | Only the last run of the balancer has `--extra 0`. A report now prints its first violation first. |
| `TestDataOfEachReleaseOpensWhole` | Later archives have two segments with files on both a stub and a sidecar. Only the stub's checksum covers the file, so an answer's depended on which replica gave it. | Either replica's checksum counts for just those segments. The stub's digests are still compared exactly. |
| The tests behind HAProxy | They began once it answered. Until a router has passed two probes, one late probe takes it out. | They wait until both routers are fully up. |
| `TestEachAnswerIsThatOfItsVersionUnderMovesRefreshesAndKills` | On a slow machine its mover spent nearly all its time on files that had been overwritten, and made too few moves. | A second mover tries only moves that can be made. |
| `TestServersKeepTheSegmentsThatARestoreCannotRollForward` | It counted two servers' copies in all, which could be right while one still had the dropped segment. | It waits until each has just the later one. |
| `TestTheLogIsTrimmedAndMembersRestartFromItsCheckpoint` | It sent a change with no id just after every member had restarted. If the first attempt came before the leader sequenced, the member could not rule that one out, and rightly gave 503 in place of 409. Seen once, and traced by reading. | It commits another change first. |
| `TestARestoreNamesEveryChangeThatItUndoes` | It stopped the members for a fixed 7 and 9 s, in which four commands had to run in turn. At a load average of 160, one found its member running again. | Each member stays stopped for as long, and until the commands have ended. |

**Cost.** None to the product.
