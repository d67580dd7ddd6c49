# What recording facts cost

After 97b36fe6 the store stopped inferring who has a copy, whether a write is a repeat, and where a hybrid table's boundary lies. It records those, or is told.

## Where the records live

The ledger of copies, each table's last change of data, and the store's format all needed state that changes with a version, survives in checkpoints and backups, and costs routers no memory.

| Option | Outcome |
| --- | --- |
| Labels on servers and settings on tables | This was the released design. Routers hold them, and their limits were the cause of the rules about 32 tables and 64 ids. |
| Keys of their own in etcd | Not built. A backup would need a second source, read at the same version. |
| A structure and an encoding for each | Not built. Each is a new format. |
| One ordered map of text in the snapshot, with its own digest | Chosen. It is HashiCorp's immutable radix tree, and about 150 lines around it. Routers are still sent each change to it, and drop it. |

## Time

`tidemark lab bench --scale 0.1 --routers 4 --rate 10000 --changes 60,1500 --duration 15s --seed 4201`, on a quiet machine of 32 AMD EPYC cores. The builds took turns, three runs each.
No answer was refused or wrong. The designs were not timed one by one.

| ms | Changes a second | 97b36fe6 | 401eb14d |
| --- | --- | --- | --- |
| A query's p50 | 60 | 0.77, 0.69, 0.68 | 0.70, 0.81, 0.66 |
| A query's p99 | 60 | 2.21, 2.06, 2.00 | 2.06, 2.42, 1.93 |
| A change's p50 | 60 | 5.0, 4.9, 4.8 | 5.0, 5.9, 4.3 |
| A query's p99 | 1,500 | 3.00, 3.26, 2.76 | 3.12, 3.30, 3.10 |
| A change's p50 | 1,500 | 6.6, 7.4, 6.7 | 7.9, 8.6, 7.7 |
| A change's p99 | 1,500 | 15.6, 17.6, 14.7 | 25.9, 25.2, 20.9 |

Changes at a high rate are slower, and no profile has been taken. An earlier set, at cc84ff1c on another seed, had the same gap, and also a query's p99 of 2.17 to 2.63 ms against 1.97 to 2.30.

## Size

We expected the product to shrink by about 1,700 lines, by counting the guesses that would go. Those did go, but `internal/store` grew from 33,148 lines to about 37,000,
which includes the judging of slow leaders and unheard servers. The estimate left out the upgrade's checks and migrations, the commands by which callers state their facts,
and the corners that independent tests then found. Import and revert are also still two engines.

## With heirs, notices and the rules for sick nodes

The same command, with f8ac67a9 and 97b36fe6 in turn, on 32 cores that ran nothing else. Times are in ms. The host took the most from f8ac67a9's first run. Changes are still slower, and have not been profiled.

| | 97b36fe6 | f8ac67a9 |
| --- | --- | --- |
| A query's p99, at 60 changes a second | 2.30, 2.26, 2.06 | 2.63, 2.24, 2.17 |
| The same, at 1,500 | 3.16, 3.10, 2.76 | 3.75, 3.04, 3.17 |
| A change's median; p99, at 60 | 5.4, 5.4, 5.1; 9.8, 10.5, 9.5 | 6.2, 5.4, 5.5; 12.8, 12.1, 12.6 |
| The same, at 1,500 | 7.7, 7.3, 6.8; 19, 19, 16 | 9.9, 8.5, 9.4; 32, 24, 26 |

## After the work on speed

The same command for 10 s, at d680573c, on seeds 921 to 923. A query's p99 in milliseconds; a star marks a run in which the host stole 3 to 13 cores.

| Changes a second | 97b36fe6 | d680573c |
| --- | --- | --- |
| 60 | 57*, 2.6, 2.1 | 2.8, 2.6, 25* |
| 1,500 | 32*, 3.2, 2.9 | 3.7, 3.3, 3.6 |

So small queries are about a tenth slower at p99. Routers now get their batches closer together, which is the likely cost at 1,500, but we took no profile at that rate. [Small queries](small-queries.md) has profiles at 60.

## Merges on an idle machine

`experiments/shapes` at c95b1dd7, on seeds 41 to 43. The router's CPU for an answer is a share of 97b36fe6's. A busy machine had flattered the largest merge, at 0.15 and 0.115, and had cost the overload its target, at 86%.

| Servers and groups | JSON | Arrow |
| --- | --- | --- |
| 6 and 10 | 0.88, 0.99, 0.87 | 1.02, 0.99, 0.97 |
| 6 and 1,000 | 0.091, 0.067, 0.068 | 0.049, 0.038, 0.053 |
| 100 and 1,000 | 0.222, 0.228, 0.212 | 0.110, 0.125, 0.135 |
| 6 and 100,000 | 0.278, 0.219, 0.215 | 0.130, 0.157, 0.130 |

Under overload it kept 95, 102 and 98% of its peak, and 97b36fe6 kept 74, 89 and 80%. Small queries beside large ones had a p99 of 21.6, 4.9 and 6.0 ms, against 70, 71 and 70.
