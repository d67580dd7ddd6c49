# One budget for a member's reads

**Problem.** Two requests at a time could work through the log, but each then kept what it had built until its client had read
it all. Fifty clients that asked for a diff over a million segments, and read nothing, took a member from 382 MiB to 4.1 GiB.
`/v1/log` and `/v1/placement?version=` did the same.

| Way | Trouble |
| --- | --- |
| Keep the two places until the reply has gone | Two stalled clients shut out every small diff for a minute |
| Charge memory as it is allocated | Every decoder would need a hook, and several half-built replies can each wait for the others |
| Write the reply to a file first | It moves the bound to the disk that the raft log is on |
| **Charge an estimate before the read begins** | The estimate is rough |

Only the last was built. A request's parameters say which entries it will open, and their encoded size is known. One wrapper
therefore serves every read, and no handler knows of it. It uses the type of budget that already bounds replies, which drops
a client that has taken nothing for 3 s when memory is wanted. A read that is still computing is never dropped.

There is no queue, since a small read would wait behind a large one. No read is charged more than three quarters of the budget, so the
largest runs alone among large ones, and the status page still answers.

## Figures

Growth of the live heap with 50 clients that do not read, over 150,000 segments that were added and then dropped
(`go test ./test/store -v -run DoNotRead`):

| MiB, over 6 s, one run | Before | After |
| --- | --- | --- |
| `/v1/diff` | 1,281 | 54 |
| `/v1/log` | 1,693 | 85 |
| `/v1/placement?version=` | 383 | 85 |

## One read larger than the budget

A diff held every segment that its range touched, which for 4 million took over 1 GB. Refusing it would take away a read that
the last release served. So it walks the entries once for each *page* of 300,000 to 400,000 segments, and keeps only that stretch of
names. The lines keep their order, and the time grows with the square of the size. An earlier version was rebuilt backwards, 2 MiB of
entries at a time, which stayed linear but held all of it. It now [goes by pages too](bugs/read-across-a-dropped-table-passes-the-budget.md). A switch is a few bytes that stand for a generation, so it is charged the most.

Across a staged import of 2 million segments, a diff raised the live heap by at most 85 MiB and the earlier version by 92 (one run, sampled every 2 s).

## What it does not bound

- What one entry puts is decoded whole, which the limits on a change bound. What it removed is [not](bugs/read-across-a-dropped-table-passes-the-budget.md).
- A stream of the head keeps that version's tables while they change. That grows with the changes made meanwhile, and streams of nearby versions share it.
- Checkpoints for routers have their own queue. A revert is a write, and two run at a time.
