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
