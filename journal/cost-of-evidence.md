# What the fixes after 31564537 cost

Each bug's entry has its own cost. This has the runs of them all together, at 4d403eb7, a40533bb and f8bd9557. We tuned nothing.

## The main job

Three runs of each build, in turn, on a virtual machine with 32 cores, with a new seed and uneven, drifting traffic:

```sh
tidemark lab bench --scale 0.1 --routers 4 --rate 10000 --changes 60,1500 --duration 15s --seed 4301 --shape uneven --heat drift
```

After each, one client sent 1,000 grouped statements over HTTP to `tidemark-sql up`. The table had 20 daily files of 50,000 rows, and most statements read the latest days.

| ms | 31564537 | 4d403eb7 |
| --- | --- | --- |
| A query's median, at 60 changes a second | 1.3, 2.4, 1.4 | 3.7, 1.3, 1.7 |
| Its p99 | 14, 11, 6.1 | 19, 4.1, 7.6 |
| A change's median | 5.9, 7.9, 6.8 | 9.0, 6.4, 7.3 |
| Its p99 | 26, 19, 17 | 30, 13, 19 |
| A query's median, at 1,500 changes a second | 29, 2.7, 1.7 | 11, 3.5, 2.0 |
| Its p99 | 156, 15, 12 | 42, 16, 12 |
| A change's median | 138, 16, 13 | 41, 20, 14 |
| Its p99 | 1,474, 82, 68 | 362, 97, 76 |
| A statement's median | 43, 35, 32 | 43, 35, 30 |
| Its p99 | 61, 53, 55 | 62, 51, 43 |

Every query was complete, and the checker found no violation. The machine's cores waited 83 to 316 s in all for their host in each run, and the worst figures go with the longest waits.
For queries and changes, the new build's middle run is from 30% quicker to 30% slower, and mostly slower. That is less than one build's runs differ, so these rule out only a large cost.
A whole run took 746 to 817 s of CPU before, and 794 to 808 after.

## With later fixes

These add a write of the log's length to each save of a member, a note of each unguarded add while it loads, and a check of each block that a SQL statement reads.
The runs were as above, with seed 5207, and 600 statements with a new connection each. Only the figures at 1,500 changes a second were kept.

| ms | 31564537 | a40533bb |
| --- | --- | --- |
| A query's median | 2.6, 1.3, 2.3 | 1.5, 3.3, 1.6 |
| Its p99 | 13, 4.6, 11 | 6.2, 23, 7.6 |
| A change's median | 17, 9.6, 15 | 12, 19, 12 |
| Its p99 | 119, 31, 73 | 43, 282, 50 |
| A statement's median | 43, 38, 43 | 41, 45, 42 |
| Its p99 | 69, 60, 65 | 61, 68, 63 |
| The cores' wait for their host, in seconds | 125, 3, 62 | 23, 105, 29 |

Every answer was complete. The figures again follow the host's waits, and rule out only a large cost. The members used 4.3 to 4.6 cores before, and 4.1 to 5.0 after.

## With the fixes of parameters, picks and hybrid guards

The runs were as above, with seed 6113, only 1,500 changes a second, and 400 statements.

| ms | 31564537 | f8bd9557 |
| --- | --- | --- |
| A query's median | 1.3, 1.5, 4.5 | 1.4, 2.4, 2.0 |
| Its p99 | 4.8, 6.6, 25 | 5.0, 18, 8.8 |
| A change's median | 9.9, 11, 22 | 10, 15, 14 |
| Its p99 | 36, 39, 129 | 35, 91, 56 |
| A statement's median | 36, 36, 42 | 40, 45, 46 |
| Its p99 | 55, 55, 63 | 64, 70, 70 |
| The cores' wait for their host, in seconds | 1, 19, 102 | 4, 69, 35 |

Every query was complete. Statements were slower in each pair, by 4 ms (11%) in the calmest. There, queries were 8% slower and changes 3%. A whole run took 3% more CPU.

## Special cases

Model-run testers measured these in single runs, on a busy machine.

| Case | Before | After |
| --- | --- | --- |
| A router's CPU for a narrow query of a strict partition with 200,000 segments | 0.3 ms | 10 ms |
| Such a query behind a sidecar, whose engine takes 0.6 s to list | 3 ms | 1.15 s |
| The p99 behind a Python engine that does not echo, with a listen backlog of 5 | 0.09 s | 1.26 s |
| Writers' wait for an import of 100,000 SQL segments | | 0.6 s more |
| A statement with 250 untyped times in `VALUES` | 0.3 s | 19 s, until a later fix |
| A SQL server's request that reads almost nothing, without and with the check of blocks | 3.5 ms | 5.5 ms |
| One that reads 48 MB | 18 ms | 31 ms |
