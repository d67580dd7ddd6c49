# What the fixes since a98e576 cost

Independent, model-run tests showed 120 bugs at a98e576, and further ones showed more as those were fixed. [Each has an account](README.md#bugs). Most of the fixes make a node hold, keep or refuse
where it used to guess, so their cost is in availability, and each account gives its own. This entry times the paths that they share.

On those paths, a query now reads the clock for the router's lease, carries ids of 8 bytes, and counts its requests against the router's memory. A change is weighed, and checked against more of the placement.

## Method

`tidemark lab bench --scale 0.1 --routers 4 --rate 10000 --changes 60,1500 --duration 15s`, on a quiet machine of 32 AMD EPYC cores. The two builds took turns, three runs each. Every answer was checked, and none was refused or wrong.

| Median, and range | Changes a second | a98e576 | With the fixes |
| --- | --- | --- | --- |
| A query's p50, ms | 60 | 0.79 (0.78 to 0.99) | 0.80 (0.79 to 0.81) |
| A query's p99, ms | 60 | 2.30 (2.28 to 9.60) | 2.41 (2.38 to 2.42) |
| Routers' cores | 60 | 2.27 (2.26 to 2.74) | 2.30 (2.25 to 2.30) |
| A query's p50, ms | 1,500 | 0.98 (0.97 to 1.26) | 0.95 (0.92 to 1.08) |
| A change's p50, ms | 1,500 | 5.0 (4.6 to 6.9) | 5.2 (4.4 to 6.1) |
| A change's p99, ms | 1,500 | 26.6 (12.0 to 29.0) | 12.9 (10.8 to 16.5) |
| The store's cores | 1,500 | 3.95 (3.71 to 4.16) | 4.27 (3.76 to 4.54) |

The host was busier during the runs of a98e576, which accounts for their long tails, so those show no gain. An earlier comparison, with about four fifths of the fixes in, had a quiet host for that build:
a query's p99 was 2.25 ms against 2.17 with the fixes, and a change's 11.8 ms against 12.7 at 1,500 a second. In both, the two builds' ranges overlap or nearly so. The store may use up to 8% more CPU under many changes.

No tuning was done. Not timed: adds to `strict_groups` tables, commits of growing segments, changes to a hybrid table's live half, switches, and loads through the sidecar. Each does more than it did.

## After the later fixes

The same command, at a9d58a8f. By then the leader [looked for routers after each change had reached a quorum](bugs/writer-misses-router-that-connects-during-a-load.md), and routers kept a trail.

| Median, and range | Changes a second | a98e576 | a9d58a8f |
| --- | --- | --- | --- |
| A query's p50, ms | 60 | 0.76 (0.69 to 0.81) | 0.83 (0.80 to 0.90) |
| A query's p99, ms | 60 | 2.27 (2.04 to 2.48) | 2.60 (2.38 to 2.93) |
| A change's p50, ms | 60 | 4.0 (4.0 to 4.8) | 5.8 (5.1 to 6.3) |
| The store's cores | 60 | 0.85 (0.79 to 0.92) | 1.01 (0.98 to 1.08) |
| A query's p50, ms | 1,500 | 0.93 (0.91 to 0.96) | 0.95 (0.89 to 1.19) |
| A change's p50, ms | 1,500 | 4.8 (4.3 to 5.1) | 7.7 (7.2 to 8.2) |
| A change's p99, ms | 1,500 | 11.6 (10.6 to 13.8) | 24.0 (19.1 to 29.1) |

A change takes 2 to 3 ms longer, and more where members are far apart. The host was busier during the runs of the later build, so some of each gap is the host's.
The later look is the likely cause: at 220c2c6, where it still ran beside the commit, a change's p50 at 1,500 a second was 4.7 ms against 4.3, with overlapping ranges.
A comparison at 96ce5e16 met a host so busy that a98e576's own median ranged from 10 to 23 ms, and shows nothing.

## After the last fixes

The same command, at 3b35f1ee. Since a9d58a8f, every position carries a mark, a repeated append is sent without its entries, and servers' unlisted copies are recorded.

| Median, and range | Changes a second | a98e576 | 3b35f1ee |
| --- | --- | --- | --- |
| A query's p50, ms | 60 | 0.79 (0.76 to 0.81) | 0.84 (0.76 to 0.89) |
| A query's p99, ms | 60 | 2.37 (2.25 to 2.41) | 2.41 (2.24 to 2.72) |
| A change's p50, ms | 60 | 4.5 (4.1 to 4.7) | 5.4 (5.3 to 6.4) |
| The store's cores | 60 | 0.88 (0.87 to 0.92) | 1.00 (0.97 to 1.08) |
| A query's p50, ms | 1,500 | 0.98 (0.85 to 1.12) | 1.03 (0.95 to 1.15) |
| A change's p50, ms | 1,500 | 4.7 (4.5 to 6.4) | 8.0 (7.1 to 9.2) |
| A change's p99, ms | 1,500 | 11.8 (11.4 to 19.1) | 26.7 (17.6 to 31.1) |

So those fixes added nothing that this run can show. The queries' ranges overlap. No answer was refused or wrong.
