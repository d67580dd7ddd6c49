# Admitting merges by the size of their results

## The problem

Offered three times its peak of merges, a router kept 46 to 82% of that peak. It refused queries for memory only after their servers had answered, and it had read much of what they sent.
[Merging on arrival](merging-on-arrival.md) made that far worse, since a doomed query was also partly merged. The target is 90%.

## Options

`shapes --only overload` finds the peak for 100 x 1,000, and then offers three times that for 8 s. It counts only answers that come within those. The machine was shared, at load averages of 40 to 320.

| Design | Share of the peak | Why not, or why |
| --- | --- | --- |
| Refuse when the results find no memory | 14, 15% | |
| Always reserve the learnt size before sending | Not built | A query that waits for slow servers holds no results. Only about 25 of these could wait at once. |
| Reserve it while the table is behind | 86, 98, 88%; 84, 80, 89%; and in turn with the next, 83, 103, 71% | A refusal costs only a plan. The median answer takes 410 to 500 ms. |
| **The same, and once that refuses one, send only while at most three merges are queued** | **101, 98, 104%** | The median answer takes 113 to 135 ms. A burst may still fill the memory. |

A table is behind for 2 s after one of its merges has waited 50 ms for its turn, or its results have found no memory. A refusal before sending does not prolong that, or slow servers would keep a table behind for ever.
At first the whole router was behind or not, which let one table's overload limit another's.

## Why reserving was not enough

The queries that are admitted fill the client's 256 MiB, and so each takes about 470 ms. That much work is unfinished when the 8 s end, and results are cold when they are read: an answer costs 18 ms of CPU, against 15 to 17 alone.
Copying grows from 3% of the profile to 6.5%.

The limit on queued merges refuses only while there is other work to do. The last two rows' peaks ranged from 52 to 81 a second between turns, so trust the waits more than the shares. Servers that take long to answer were not tried.
