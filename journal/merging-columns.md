# One merge for JSON and for columns

## The problem

Small queries cost 1.4 times a C program that only sends and reads. Queries with real rows cost 5 to 33 times it, and after [the output's growth](merging-rows.md#the-output-grew-for-every-row) was mended
the merge still took 0.4 to 1.5 µs a row. Each row's names were read again, each number went through digits and limbs, and with many groups each row waited for five cache misses in turn.

The roofline is `experiments/shapes/floor.c.txt`, which knows the rows' shape, checks nothing and does not sort. "6 x 1,000" is 1,000 groups from each of 6 servers.

| The merge alone, ms | Floor: JSON; columns | `BenchmarkShapes`, before the last two changes below |
| --- | --- | --- |
| 6 x 1,000 | 0.29; 0.11 | 0.92; 0.35 |
| 100 x 1,000 | 4.3; 1.7 | 7.7; 4.0 |
| 6 x 100,000 | 126; 32 | 146; 123 |

## The design

Both readers fill batches of 128 typed cells of 16 bytes, and one fold takes a column at a time. A cell is a short decimal, a plain string where it lies, or the old sortable form. A sum stays
one cell until it outgrows 64 bits, so a group of the benchmark is one cache line and its key. A JSON row is read by the layout of the row before. Any row that differs takes the old way, which alone reports errors.

| Option | Why not, or why |
| --- | --- |
| Short cuts in the row-at-a-time loop | A prototype took 3.0, 28 to 36 and 304 to 372 ms for whole queries of the three shapes. Columns would have needed a second fold. |
| Turn Arrow into JSON at the door | One merge, and no gain. Not built, except for the few whole rows that a ranking keeps. |
| Read Arrow with `arrow-go` | It copies each body: 62 KB in 70 allocations for 1,000 groups (`BenchmarkRead`). It took a stream with a bad offset, and panicked when the value was read. |
| **Read Arrow by hand, over the FlatBuffers library** | No copy, no allocation, and every offset checked. Tests hold it against `arrow-go` in both directions. No other implementation was tried. |

A result names its own format, since a stream's first byte is in no UTF-8. So the data protocol needed no field. The end marker is required, or a stream cut between batches would silently lose rows.
The verdict goes in the schema's metadata, and not in a header, which a plan would overflow.

Floats add as their shortest decimals, which is what an engine writes in JSON, so neither format nor order changes a sum. Timestamps of two units would merge to a wrong answer as bare counts, and are refused.

## Whole queries

`shapes --seed 4321`, a seed not used before, with the builds in turn. The router had one processor of a shared 32-core machine, at a load average of about 260. Its CPU for one answer, in ms:

| | 97b36fe6 | JSON | Share (target) | Arrow | Share (target) |
| --- | --- | --- | --- | --- | --- |
| 6 x 10 | 0.299, 0.292, 0.297 | 0.292, 0.266, 0.283 | 0.95 (1) | 0.321, 0.301, 0.314 | 1.06 |
| 6 x 1,000 | 28.6, 31.9, 30.4 | 1.73, 1.75, 1.71 | 0.057 (0.1) | 1.30, 1.17, 1.12 | 0.038 (0.05) |
| 100 x 1,000 | 83.7, 89.2, 69.2 | 14.6, 16.8, 17.9 | 0.20 (0.25) | 10.6, 10.5, 10.3 | **0.125** (0.125) |
| 6 x 100,000 | 1,058, 1,015, 956 | 165, 129, 155 | 0.15 (0.33) | 124, 112, 117 | 0.115 (0.125) |
| The newest 1,000 of 100 x 1,000 | 145, 118, 163 | 24, 25, 30 | 0.17 | | |

An earlier run had 1.06 for 6 x 10 in JSON, so that row is level within the noise. The two larger Arrow rows have no margin. In 100 x 1,000, 35% of the profile is system calls, mostly the
writes that wake 100 servers. In 6 x 100,000, about a third is waiting for memory in the prefetch loops. Partitioning rows by hash first might mend that, and would let several cores share one merge. It was not built.

## What each change gains alone

Each was taken out of an otherwise whole build. Medians of three, in ms, for JSON:

| | 6 x 1,000 | 6 x 100,000 | 100 x 10,000 |
| --- | --- | --- | --- |
| All | 1.96 | 180 | 177 |
| No row is read by a layout (each still learns one, which overstates this) | 3.62 | 333 | 460 |
| No prefetch of a batch's groups | 1.83 | 265 | 178 |
| Keys sorted by comparison, and not by radix | 2.09 | 241 | 187 |
| Results and frames in fresh buffers | 2.74 | 204 | 234 |
| No [merging on arrival](merging-on-arrival.md) | 1.87 | 165 | 167 |

For 6 x 100,000 in Arrow, the merge alone went from 113 to 101 ms by visiting each group once when writing, and to 75 with loops for the usual widths, in noisy runs. Borrowing its longest arrays
then took whole queries from 135 to 119 ms, and raised the process's peak from 135 to 168 MiB.

## What failed

- Huge pages for those arrays, asked for and collapsed as each was made: 133 ms against 75.
- Reading 320 KiB from a socket at once, in place of 64: no gain at 6 x 1,000 or 100 x 1,000.
