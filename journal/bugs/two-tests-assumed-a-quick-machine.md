# Two tests assumed a quick machine

**Found by** a run of the whole check at a load average of 300, on a host that took up to a third of the machine's time. The first also failed on two cores. The product was right in both.

| Test | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `TestRequestsInHandAreBoundedByTheirBytes` | An `i/o timeout` at 30 s | The test's connection had one deadline for its whole life, and it sends 300 MiB under the race detector. | The same 30 s now apply to each frame that is sent or awaited. |
| `TestRecentVersionsStayWithinTheirBudget` | The version 1,000 back was gone | A thousand changes took over 20 s, the age at which a follower lets a version go. | The test sets that age to an hour. So the oldest version must now go for the budget's sake, where age could have done it before. |
