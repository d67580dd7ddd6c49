# Which of the lab's allowances its tests still need

Three allowances had been added to the lab's tests. All were taken out together, and the tests were run under the race detector on 32 cores at a load average of 60 to 85.
Some were then confined to two of those cores, which other work shared.

- A fault excused misses for 15 s after it ended. The lab's default is 5.
- A large import is tried again after the faults have ended.
- A 429 is excused if a matching segment has only troubled replicas. The strict form also asks that the server which the refusal names as full be one of them.

| Test | Passed on 32 cores | On two | It excuses misses for |
| --- | --- | --- | --- |
| `TestEveryKindOfFaultOverlappingUnderLoadBreaksNoPromise` | 6 of 6 | 2 of 2 | 5 s |
| `TestKeysAndHybridTablesUnderFaultsBreakNoPromise` | 6 of 6 | 2 of 2 | 5 s |
| `TestAnOperatorUnderFaultsLosesNoCopyAndChangesNoResult` | 5 of 5 | 2 of 2 | 5 s |
| `TestTwoBalancersThatAreKilledUnderFaultsBreakNoPromise` | 8 of 8 | Not run | 15 s, until it has been seen to pass on two |
| `TestEveryFeatureUnderEveryKindOfFaultBreaksNoPromise` | 5 of 5 | **0 of 2** | 15 s |

## What fails on two cores

| Run | With 5 s | The same recording, checked with 15 s |
| --- | --- | --- |
| First | 1,064 `unexplained`. At 33.6 s a router's answers were 30 s stale. All members had been killed until 12 s, and one paused until 23.6 s. | No violation |
| Second | 6 `laggard`. At 32.4 s an answer's progress was 7 s old, nine seconds after that pause had ended. | No violation |

So recovery took over 5 s and under 15. The cores were starved: a swap of one member took 54 s and 31 s. Neither delay was traced further.

**The import keeps its retry.** Neither of those runs judged any answer by `generation`, which the test requires: no large import had finished in time. On 32 cores one always had.

**The rule for a 429 is now the strict one.** The name is in the answer's `error`, as "server NAME is full"; a router that is itself full names none. The old rule let any full server
hide behind another's fault. The checker's story "a server with no fault is full while another is paused" passed unnoticed under it, and is now a violation.
