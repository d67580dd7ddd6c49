# What the fixes since a98e576 cost

Independent, model-run tests showed 120 bugs at a98e576, and further ones showed more as those were fixed. [Each has an account](README.md#bugs). Most of the fixes make a node hold, keep or refuse
where it used to guess, so their cost is in availability, and each account gives its own. This entry times the paths that they share.

On those paths, a query now reads the clock for the router's lease, carries ids of 8 bytes, and counts its requests against the router's memory. A change is weighed, and checked against more of the placement.

## Method

`tidemark lab bench --scale 0.1 --routers 4 --rate 10000 --changes 60,1500 --duration 15s`, on a quiet machine of 32 AMD EPYC cores. The two builds took turns, three runs each. Every answer was checked, and none was refused or wrong.

TABLE

No tuning was done. Not timed: adds to `strict_groups` tables, commits of growing segments, changes to a hybrid table's live half, switches, and loads through the sidecar. Each does more than it did.
