# Shelved work

**Problem.** After 31564537 we built about 44,000 lines of features and speed. The whole suite never passed on them, each time for tests that failed only now and then.
Meanwhile model-run testers showed nearly 200 bugs in 31564537, 30 of which lose data. They had never seen the later work.

| Option | Verdict |
| --- | --- |
| Mend the later work, and fix the bugs on top | Every find would have to be shown again, on code that no tester has tried. Its leases and previews change the very rules for unloads and commits that lose data. |
| Throw it away | Its designs and measurements took long to get. |
| **Build on 31564537, port the fixes, and keep the rest as a patch** | Chosen. The patch has since [been merged](merging-the-shelved-work.md), and has its own journal entries. |

## What it holds

These figures are the patch's own. Its pages give the methods.

| Work | What it measured |
| --- | --- |
| A scan in Go for simple SQL | A dashboard query peaked at 6,000 to 6,800 a second on six cores, and OpenSearch 3.5 at 1,800 to 2,100. A mix of statements reached 1,590 a second at a p99 of 74 to 78 ms, where the aim was 10,000 at 25. |
| Skipping segments by columns' bounds, and stopping early | Met its aim |
| Merging by columns as results arrive, and Arrow | A merge of many rows took a fifth of the CPU or less. Arrow missed its aim. |
| Streamed answers, and queries that name a version | Met their aims. Small queries cost routers 9% more CPU than in 97b36fe6. |
| Previews of large changes, and quicker imports and restarts | A change's median was 4.3 to 5.7 ms, the largest import 117 to 124 s, and a member's restart 2.7 to 4.3 s. All missed their aims. |
| A lab for thousands of servers | At 100,000 queries a second, 4.7% failed with no fault. That was not traced. |

## What was ported

- [Gaps between ids](bugs/rewound-store-uses-an-id-again.md), as they were.
- [The token that names a reply's request](bugs/engines-second-reply-answers-the-next-query.md). The patch builds it into a pool of connections of its own, made for speed, so we wrote it again on `http.Transport`.
- [Repairs of unsteady tests](bugs/tests-that-failed-now-and-then.md).

Its two early commits of a stream share their cause with other losses, since old progress passed for present, and were fixed with those.
