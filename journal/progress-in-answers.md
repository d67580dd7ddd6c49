# Progress in answers

**Problem.** With one consumer stalled, one version answered 1,000 rows and 1,500 by turns, both complete and fresh. An answer must say up to
when it has every row, and never claim more than it has.

Each reply carries the least progress of what it read, in a last field that is left out when there is none. The router takes the least among
the replies that count. It goes with the reply, and not by way of the store, so no report or feed delays it.

## Who notices a reply with no progress

Silence can mean that no growing segment was read. If one was, the other replies' progress would speak for rows that this one may lack.

| Option | Verdict |
| --- | --- |
| The server fails such a result, and the router fails any reply without the field on a table that grows | Built first, in 037a75d and 66ec4eb. It trusts the server to know that a replica is growing. The checker's first run had servers that had not been told, and 4,967 of 5,134 answers lacked their progress. It also refused released servers that held only sealed segments. |
| The server fills in the progress that it last reported | Not built. It trusts the server in the same way, and hides an engine's mistake. |
| **The router looks the ids up in the version** | One check, for every kind of server. Only a reply with no progress, on a table that grows, pays: a search for each id, and one scan of the growing segments for each version. |

## What the lab checks

A stream has one row for each millisecond, and a segment's name says which it has. So servers keep no rows, and can still say which they read. The
checker demands that those spans tile each stream up to the answer's progress. Totals would not do: replicas differ by more rows than a bad commit may lose.

A stall excuses only what concerns growing replicas. As an ordinary fault it would have excused any miss on its server.

The first six seeds of the combined run all failed, with 30 to 118 replicas taken offline though their engines kept up. All the examples were behind sidecars. A sidecar
rested ten times as long as a listing took, up to 5 s, and the store took the age of that progress for lag. With growing replicas it now rests at most 500 ms.

Then `tidemark lab bench --seed S --faults 20 --duration 90s`, three at a time on 8 cores, passed on seeds 1 to 5. So did 7 with `--routing`, and 8 with
`--shape spread --growing 1000`. **Seed 6 broke `laggard`, and is open:** [a laggard waited behind repairs](lagging-replicas.md#a-laggard-behind-repairs), which is fixed, and one stays online for a moment after a better server is declared up, which is not.

The rule `laggard` allows an old progress when no replica that the same routers may ask keeps up: under a required zone or tier, or `strict_groups`.
It knows only the labels that servers had as the run began.

## What streams cost

`tidemark lab bench --scale 0.1 --seed S --growing G --duration 20s` on one 8-core virtual machine: a tenth of the reference fleet, at 3,000 queries a second.
1,000 growing segments are a tenth of the target's. 10,000 are ten times as dense as the target's, and every query of a partition reads all of its own.

| Growing | Segments a query | Changes a second | p99 in ms, seeds 1 to 3 | Against none |
| --- | --- | --- | --- | --- |
| 0 | 152 | 60 | 2.78, 3.43, 2.76 | |
| 1,000 | 165 | 62 | 3.39, 3.54, 2.69 | 1.22, 1.03, 0.98 |
| 10,000 | 263 | 77 | 5.33, 4.43, 3.37 | 1.92, 1.29, 1.22 |

The age of `progress` on arrival had a p99 of 99 ms and was at most 111 ms. Nearly all of that is the stubs' 100 ms between fetches.

10,000 miss the goal of 1.1x here. Servers and members each used 7 to 21% more CPU, on the cores that routers and the load share. We did not separate the wider
queries from the commits. One seed with none ranged from 2.13 to 3.43 ms between runs, so these runs cannot settle 1.1x for 1,000 either.
We guessed that the queries which audit streams, 0.7% of all, set the p99. With them counted the ratios for 10,000 were 1.21, 1.33 and 1.70, so they did not.

With `--server-flags "--work reference"`, where each segment costs a server 50 µs, the p99 was 17.6, 14.3 and 17.1 ms with none; 20.6, 16.7 and 16.5 with
1,000; and 14.7, 88.4 and 39.3 with 10,000. The age of `progress` was at most 315 ms.
