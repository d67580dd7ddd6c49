# A final check of the store and routers

A model that wrote none of the product listed its promises, read the code behind them, and recorded real processes under faults.
SQL, tokens, named versions, streamed answers and pruning were checked apart.

## The promises

The rules are those of [the audit](../test/audit/README.md). Each has a corrupted record that it must catch.

| Promise | Rules | What the audit lacked |
| --- | --- | --- |
| 1. An answer covers its version, or says what is missing | `covers`, `form` | Answers between restores |
| 2. A router's versions only move forward | `forward` | A recovery |
| 3. A connected router has a change within 2 s | `lag`, `age` | Starved members, and a leader that cannot dial the others |
| 4. Stale after 10 s, and refusing after a restart | `stale`, `barrier` | One-way cuts |
| 5. Only online replicas are asked | `replica`, `sent` | |
| No acknowledged change is lost | `durable`, `atomic`, `order`, `reads` | A recovery from one disk |
| No repeat commits twice | `once`, `refusal` | Repeats after a trim, a restore or a recovery |
| No unload, drain, retirement or commit gives up a last copy | `last_copy`, `drain`, and now `custody` | Most of it. Lost data could always be fetched again, no rule followed rows to a successor, and no real server was retired. |
| A hybrid table reads each row from one half | `hybrid`, `seam`, `guards` | `handover=segments`, which it still lacks |
| An import or a revert is whole | `import`, `revert`, `generation` | Writers that race a large import, which it still lacks |
| A restore names what it undoes, and issues no version or id twice | `restore`, `order`, `ids` | Ids |

## Method

The audit gained the run `-custody`. Fourteen trials go on at once, each on three sidecars whose engines record every copy.
A trial hands a stream, or 1 to 2,500 segments, to another server: by moves, a `replace`, a revert and the same again, or an import that is interrupted and run again.
Half the time the first server's volume is away, so that only [heirs](heirs.md) speak for it. The trial then destroys one successor, bars its reload, and tries to drain and retire the first server.
Meanwhile sidecars are killed, wiped, rewound, paused and cut off one way. Members and routers have their own faults, and at the end the store is recovered and restored.

```sh
go run ./test/audit -all -seed 7301    # that run and three others, at once
```

## Counts

| Seed | Runs that passed | Faults, besides the trials' | Queries | Changes | Trials | Their unloads | Drains and retirements barred over a last copy | Retirements made |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7301 | 4 of 4 | 148 | 127,147 | 12,507 | 51 | 9,033 | 119 | 33 |
| 7302 | 4 of 4 | 151 | 152,917 | 11,913 | 49 | 22,249 | 108 | 31 |
| 7303 | 4 of 4 | 156 | 153,688 | 15,031 | 57 | 23,184 | 135 | 33 |

All ran after the fixes below, at load averages near 100 or more. Two earlier runs of `-custody` ended on faults of the audit itself: a sidecar's port was taken while it was down, and a fault named no known router.

## Findings

Reading found two bugs. In both, a stream's commit or move was made before its successor had caught up. The old copy was kept, so neither showed a lost row or a wrong answer.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| The old copy's server was cut off under 4 s ago, and reads on | Its last report set the goal, however old | A report counts for a second. After that the copy counts as up to date, for an unload too. | `TestACommitWaitsForACopyWhoseServerHasJustBeenCutOff` |
| A server loads an id just after unloading it | The confirmation came before the next report, so the new copy counted with the old one's progress | The holder takes that progress back when the copy goes | `TestAStreamThatMovesBackAsItsCopyIsUnloadedWaitsForTheNewCopy` |

The second fits the early commit that [one simulation](heirs.md#an-independent-test) had shown. A repeated commit and a revert both use an id again, and that commit came 16 ms after its load.
It is a race: our scenario passed 300 times on the old code, and failed only once the storage took 100 ms to give its progress. The first run cannot be replayed, so this is its likely cause, and no proof.

We read the rounds of unloads, the turns at the roster's lock, the sequencer's door and previews, leases, heirs and their spans, the gaps in ids, and an import's parts in flight. We found no fault there.
We did not read the code for hybrid tables, restores or the cap on garbage. By its description, no row of the known issues is a loss or a wrong answer.

## What is left

- A trial's drain comes only while it must be refused. Drains that succeed are judged by `drain`.
- No run has a burst of thousands of changes a second, a lease, or a member near its cap on garbage.
- `custody` has been seen to fail on corrupted records only, and not on a product that was broken on purpose.
- A sidecar repeats its engine's last listing until the next comes. So by our reading, a listing that hangs can still set a commit's goal too low.
- A stream that is far behind now gets 503 for a commit that begins while its server's report is over a second late.
