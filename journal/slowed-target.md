# The whole target, slowed down on one machine

## Problem

A run of [the whole target](where-the-time-goes.md) takes 220 machines. We wanted to try a build at that size first, on one.

`experiments/fleet/slowed.json` keeps the 3,000 servers, 20 million segments, five members, 1,000 changes a second and all seven faults. It has a tenth of the queries and ten times the work, so servers have the same load.
It has six routers, since each takes 1.3 GiB. It needs about 40 GiB of memory and 12 GB of disk.

```sh
tidemark lab fleet local experiments/fleet/slowed.json FOLDER whole --lead 20s
```

## The first run

At a0740e28, beside builds and stress tests that took over half of the 32 cores. **It shows safety under starvation, and nothing about waits.**

There was no violation in 3.8 million answers, 131,065 acknowledged changes and 293 million segments in receipts. About half of the queries missed, nearly all at overloaded routers, and 268,409 changes were never acknowledged.
The store did not work off its backlog. The import took 234 s.

## The second run

At 3f7bc583, with `--lead 35s`. The last tests of another job overlapped the import and the first two minutes. The machine was 86% busy when calm, so by the lab's rule the waits still measure it too.
There was no violation in 3.8 million answers and 400,672 acknowledged changes. The import took 183 s.

| Stretch | Queries missed | p50; p99; the echo's p99, ms | Changes a second | Their p50 |
| --- | --- | --- | --- | --- |
| Warm-up | 0 | 67; 276; 54 | 1,000 | 95 ms |
| A zone is lost | 5,116 | 48; missed; 42 | 928 | 75 ms |
| The leader dies | 0 | 56; 926; 37 | 1,007 | 148 ms |
| Routers restart | 0 | 50; 182; 31 | 997 | 34 ms |
| Servers restart | 21 | 77; 310; 42 | **486** | **22 s** |
| Servers lose power | 0 | 56; 371; 56 | 1,054 | 65 s |
| The store loses power | 4,896 | 25; missed; 54 | 16 | 55 s |
| The burst | 1,870 | 65; 382; 42 | 1,160 | 60 s |
| Between those | 5,743 | 67; 1,321; 48 | 905 | 245 ms |

**Every target on waits and refusals was missed.** What it says for a run on many machines:

- **Full servers are no longer the cause of refusals.** 17,646 queries were refused as overloaded, or 0.5%, and about 60 of those for a full server. The rest are put down to the six routers, on a machine with no cores to spare. The scene differs from the 220 machines', so this is no measure of one change.
- **Restarting servers halve the store's pace.** Their backlog lasted to the end, and 147 changes were never acknowledged, since their base had left the log. Each restart here is of 50 stubs, against 14 there. It was not profiled, and is the next thing to trace.
- **The burst ran at 1,160 changes a second,** against 580 on 220 machines. Some of those were the backlog's, with one op each, so it is not shown to keep up.
