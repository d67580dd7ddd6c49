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
