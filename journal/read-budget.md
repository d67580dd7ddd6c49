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
the last release served. So it walked the entries once for each *page* of 300,000 to 400,000 segments, and kept only that stretch of
names. The lines kept their order, and the time grew with the square of the size. An earlier version was rebuilt backwards, 2 MiB of
entries at a time, which stayed linear but held all of it. It then [went by pages too](bugs/read-across-a-dropped-table-passes-the-budget.md). A switch is a few bytes that stand for a generation, so it is charged the most.

Across a staged import of 2 million segments, a diff raised the live heap by at most 85 MiB and the earlier version by 92 (one run, sampled every 2 s).

## One pass, and a sort on disk

Pages bought their bound with time, since each walked the whole log again. An earlier version's also walked the whole table, and a diff's all the entries after its end.
A read now opens each entry once. Whenever it holds 400,000 segments, it sorts them and appends them to a scratch file, in blocks of 1,000. It then merges those runs, and the earliest that has a name gives its old form.
A smaller read touches no disk.

| Way | Trouble |
| --- | --- |
| Note each entry's range of names, and skip it on other pages | The drop of a table is one entry, in order of time and not of name |
| Keep the runs encoded in memory | It still grows with the table |
| **Runs in a scratch file** | It takes room on the member's disk, about as much as those segments take in the log. The budget lets one such read run at a time. |

Only the last was built. These are a member's CPU seconds, in one run each, at a load average of 500 to 760 on 32 cores.

| Segments imported and then dropped | Read | Pages | One pass |
| --- | --- | --- | --- |
| 800,000 | The version before the drop | 16.9 | 7.1 |
| 1,600,000 | | 37.4 | 11.4 |
| 800,000 | A diff across the drop | 12.8 | 8.1 |
| 1,600,000 | | 31.0 | 13.2 |
| 800,000 | A diff across the import | 23.9 | 10.8 |
| 1,600,000 | | 50.5 | 20.9 |

The diffs had the same lines. In another run, 450,000 segments in three tables were refreshed and then dropped. Each earlier version had the lines that it had as the head.
The heap was not measured again at these sizes.

## What it does not bound

- An earlier version keeps one bit for each of a table's segments that has changed since, or a word if their ids are far apart. A merge holds one block of each run.
- What one entry puts is decoded whole, which the limits on a change bound. What it removed is [not](bugs/read-across-a-dropped-table-passes-the-budget.md).
- A stream of the head keeps that version's tables while they change. That grows with the changes made meanwhile, and streams of nearby versions share it.
- Checkpoints for routers have their own queue. A revert is a write, and two run at a time.
