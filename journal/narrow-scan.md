# A narrow scan in Go, in front of DuckDB

**Problem.** The dashboard query of [the comparison](../experiments/peers/README.md) peaked at 13 to 16 a second, where OpenSearch reaches about 2,000 on the same six cores.
It cost 42 ms of CPU in the gateway, which made some twenty calls to a DuckDB worker, and 26 ms on servers. The rows that it needs take under 0.1 ms.

Every figure here is from a shared 32-core machine, at load averages from 50 to 360. Trust CPU times before rates, and even those to a third.

## Options

| Option | Outcome |
| --- | --- |
| Keep each shape's split, and prepare its parts | Not enough. In a trial, prepared DuckDB on Parquet took 3 ms a request, and the last step 0.8 to 2 ms. The goal allows 0.4 ms in the gateway. |
| DuckDB's own tables | In that trial twice as fast at best, and slower if the segments were not adjacent. |
| Keep each segment's partial result | 1.3 to 2 times in that trial, since a range's edges still need DuckDB. It is also a cache of results. |
| Servers recognise a part's SQL, and write DuckDB's aggregate states | Not built. The gateway would still need DuckDB, and the states' layout is DuckDB's to change. |
| A path of its own from the text to the rows, which declines whatever it is unsure of | Chosen. |

## Decisions within it

- **DuckDB still parses and binds.** A lexer takes the plain literals out of WHERE, HAVING and LIMIT, and gives up at anything unusual. DuckDB parses the text again with a mark in each one's place,
  and the two trees must differ only there. A shape is kept by that outline and the zone, and is used only while the table's description is the same. It has nothing of a grant: servers apply the token's filter, as for any part.
- **DuckDB still reads the files.** A Parquet reader in Go would take dictionaries over without hashing each text. But it would be a second opinion on types, added columns and folders' values.
  So a column is decoded by the SQL that a statement would use. The price is 250 to 680 ms at the first use of a column of 3.5 million rows.
- **Every value is a code that sorts as it does,** with 0 for NULL. Each comparison is then a range, and one loop for each width serves every type.
- **A column in use never gives way.** Decoding costs more than one statement in DuckDB, so plain LRU would be slower than no scan once columns did not fit.
- **One server's refusal sends the whole statement to DuckDB.** That costs a round trip, and saves converting between two kinds of partial result.
- **The router's merge is not used.** It refuses NaN, sorts NULL first, and has no HAVING or average. Servers need a table of groups anyway, and the gateway uses the same one.

## What each change gained

CPU for one dashboard query:

| Change | Gateway | Servers together |
| --- | --- | --- |
| Before | 42,000 µs | 26,000 µs |
| The scan | 530 to 560 | 430 to 530 |
| A processor for each core beside the router's loops, less frequent collections, and descriptions decoded once. These were not timed apart. | 280 to 340 | 290 to 340 |
| Writing to the router and reading on the caller's goroutine | 270 to 300, against 310 to 370 in turn with it | The same |

The router's tuning had left statements one processor of two, since a loop keeps its own. Collections had been 15% of the gateway's profile, and descriptions 4%.
A call into the router with no socket might save a further tenth. It was not built, since balancing, refusals and draining all work on connections.

The loops, in nanoseconds a row over 33 million (`BenchmarkScan`, best of 15). The roofline is 0.04 for each byte that is read.

| Query | Bytes a row | At first | Now | By |
| --- | --- | --- | --- | --- |
| Count 1 row in 200, in no order | 1 | 0.38 | 0.19 | Listing rows only when they are read |
| Count by 3 devices | 1 | 1.43 | 0.66 | Counting in four lanes |
| Count by day and device | 1 | 4.45 | 1.32 | Skipping a key that a block's bounds fix (2.65), then lanes |
| The latest time | 8 | 1.38 | 0.06 | Taking whole blocks from their bounds |
| Sum | 2 | 0.89 | 0.46 to 0.82 | Unrolling; the range is noise |
| Count and sum by 50 pages | 3 | 1.60 | 1.71 | Nothing helped |
| The same, of 1 row in 200; of 1 in 2 | up to 4 | 1.08; 4.26 | 0.81; 2.96 | |

So the loops are 5 to 30 times the memory roofline, and not near it. A grouped row costs a load and a store for each total, at an address that depends on the data, and AVX2 cannot scatter.
In the mix, counting is 12% of a server's profile, sums 10%, widening codes 8%, comparing them 6%, and reading the order's JSON 8%.

A million groups, all returned, on two gateway cores:

| Change | Time |
| --- | --- |
| The scan, with one table at each end | 820 to 1,000 ms |
| Servers write out groups that do not repeat (alone: 112 to 45 ms for 250,000); the gateway deals them into lots; answers are held in columns | 300 to 400 |
| Each goroutine merges and writes its own lots | 270 to 340 |
| The reply's JSON is written on several cores | 200 to 360, and 256 at the median |

That misses 200 ms. Before the last step, the gateway's 300 ms of CPU was spread thin: writing values 37%, merging 18%, the reply 15%, dealing 13%, and base64 with its check as JSON 8%. To copy the bytes once would take under 10 ms.

With `ORDER BY` and no limit the scan at first lost to DuckDB, by 1.7 s to 0.75. Sorting by the bits of a rank gave 1.1 s, and reading 64 groups ahead 0.61.

## Against the goals

These are on seed 7, and all tuning was on seed 1.

| Dashboard query, three runs | Peak a second | p99 at half of OpenSearch's peak |
| --- | --- | --- |
| OpenSearch 3.5 | 1,957; 2,027; 2,031 | 23; 20; 18 ms |
| HTTP | 5,858; 3,764; 3,607 | 8; 8; 8 |
| PostgreSQL's protocol, prepared | 4,898; 5,859; 4,764 | 8; 11; 26 |

In the two slow runs the gateway used just over one of its two cores, which other programs shared.

**Shuffled files miss the goal,** at 1,700 a second and 2.1 to 2.4 ms on servers. No block is then passed over, and each end of the range reads every time.
One pass for both ends, or looking up only the rows that the tenant leaves, should help. Neither is built.

The mix on 100 million rows misses 10,000 a second, which allows 3.2 ms of CPU a query. It reached 1,355 at 8.6 ms, while DuckDB's statements were still split afresh each time.
The kinds that the scan takes cost 1.9 ms, and reached 4,726; on seed 1 at a lower load, 1.2 ms and 9,468. So the tenth of the queries that the mix leaves to DuckDB take four fifths of the time, and set the p99.
The scan also takes one of those seven kinds, `busy-hours`, so only 9% of the queries need DuckDB.

## What failed

- **A pipeline for many groups,** in which one goroutine merged lots and another wrote them. Look-ups still took 70 ns, since each table moved between two cores' caches.
- **Copying DuckDB's rounding of averages.** It has two. The average of 0.1, 0.2 and 0.3 as decimals is 0.19999999999999998, but 0.2 with a FILTER or from a state. The scan gives the nearest double.
- **Trusting servers to decline unusual values.** A server declines only what it is asked to read. Both of [the scan's wrong answers](bugs/scan-skipped-files.md) were in choosing segments, and 42,889 generated statements had agreed before them.

Eight faults were put into the scan on purpose, and the generated test failed for each. Only one statement caught the fault in time zones, so those are thinly covered.

Not built: `TIMESTAMP_NS`, `FLOAT`, and decoding columns at a restart. [The scan was widened later](wider-scan.md).

## An independent test

Another model read the code, and compared these with one DuckDB:

| What | How many agreed |
| --- | --- |
| Statements on real processes, over 46 files of mixed types and missing columns, with three choices of time column, keys, bounds and three zones | 3,194 |
| Extreme literals in kept shapes, over pieces of one row, in one process | 10,120 |
| Tokens' filters over PostgreSQL's protocol, while files were replaced, columns added, widened and dropped, and servers restarted | 720 |
| Many groups of 600,000 rows: with room, after a restart, and with 4 MiB for columns | 120 each |
| Scans of a stream, through commits, compactions, a stall and a kill, checked by their sums and progress | 805 |
| Recalled plans whose literals name columns, fields, units or zones | 124 |
| Copies in Parquet's second version, of 39 kinds of value in ten sizes and patterns of NULL | 390 |

It found one wrong answer. `time_bucket(INTERVAL 1000000 DAY, ts)` gave `-0738-02-05` for DuckDB's `0739-02-05 (BC)`.
Values were held to the years that the scan writes rightly, but their buckets' starts were not. Now both are.

A statement with a literal that cannot be converted, such as `'-1'` for an unsigned column, fails only if a row reaches it. So it can be answered here,
when every file is skipped, and fail in one DuckDB, or the reverse. That was left as it is.

The test of moves, refreshes and kills had run out of time for want of moves. Half of its tries named a server that had the replica, and each try of an overwritten file took two seconds to fail.
It now has a second mover, which tries only moves that can be made. Under the race detector, on a crowded machine, the 20th move had come last in one run of two.
In three runs since, 39 to 53 were made by the time that the other counts were reached. The slowest of those took 272 of its 360 seconds, waiting for answers.
