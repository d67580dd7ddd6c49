# What the rules of format 6 cost

The rules that closed the last losses add work to a change: a record of when segments came, a record of rebuilds, and a message that tells a server which loads were never listed.
They add none to a query of a plain table. This checks that on the reference fleet.

## Method

`tidemark lab bench --scale 1 --rate 10000,30000 --seed 6101`, on 32 AMD EPYC cores that ran nothing else. f8c79249 and b60bc7fc took turns, three runs each.
All 879,586 queries of each run were complete, and the checker found no violation in any run.

| Run | Build | Host's wait, s | At 10,000: median; p99, ms | At 30,000: median; p99 | A change at 10,000: median; p99 | A change at 30,000: median; p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | f8c79249 | 19 | 1.0; 4.2 | 8; 63 | 6.1; 15 | 13; 40 |
| 2 | b60bc7fc | 197 | 1.6; 12.3 | 21; 130 | 9.2; 26 | 18; 117 |
| 3 | f8c79249 | 76 | 1.1; 4.6 | 21; 112 | 7.6; 16 | 20; 60 |
| 4 | b60bc7fc | 121 | 1.2; 5.3 | 28; 183 | 7.7; 18 | 23; 308 |
| 5 | f8c79249 | 87 | 1.1; 4.6 | 32; 176 | 7.3; 17 | 24; 98 |
| 6 | b60bc7fc | 81 | 1.2; 5.4 | 20; 115 | 8.2; 19 | 20; 151 |

*Host's wait* is how long the machine's cores waited for its host's, in all.

## Reading it

At 30,000 a second the machine is full, and the same build's p99 ranges from 63 to 176 ms with the host's wait. That rate says nothing about queries.

Two things are worse in all three pairs. A query's p99 at 10,000 is 5.3 ms or more against 4.6 or less. A change's p99 at 30,000 is 117 ms or more against 98 or less.
The new build also met more of the host's wait in two pairs of three, but not in the last. So a small cost is likely, and is not proved.
The members' CPU is level, at 1.5 to 2.0 cores in both builds, and so is the routers'.

## Looking for the cause

| For each change | f8c79249 | With the rules |
| --- | --- | --- |
| Allocations for an add, in the sequencer | 317 to 349 | 411 to 457 |
| Allocations for a move, a replace or a drop | 324 to 526 | 21 to 48 more |
| The sequencer's CPU, on a busy machine | 45 to 124 µs | 47 to 133 µs |
| Versions for 600 changes, simulated | 755 to 757 | The same |
| Writes of `holder.json` in that run | 9 | 9 |

Nothing grew with the table, from 1,000 to 100,000 segments, or with the number of tables, up to 2,000. No sync or round trip was added.
One guess is left. `holder.json` now names every copy, so a save of 11,000 takes about 4 ms more. If 600 stubs on one machine save together, that is 2 s of CPU at once. [They do save together](members-cost.md#saves-of-holderjson).
