# Avoiding work

A query for the newest 1,000 rows of a table on 600 servers asked every server, and merged 60 MB to keep 200 KB. That took the router about 400 ms.
With the range narrowed by hand, an earlier trial had gone from 600 servers to 32, and from 90 ms to 4.7. A condition on any column but time and key read every segment too.

Skipping a segment wrongly is the one thing that this product must not do. So each choice below is mostly about whose word is taken.

## Where bounds come from

| Option | What it needs | Verdict |
| --- | --- | --- |
| The writer states them, from a file's footer | Nothing else | Unsafe. A footer can leave NaN out and cut strings short, and nobody ever reads a segment that is skipped. |
| The writer states them, and a server checks them at the load | A field in every line, export and fingerprint; a flag for "checked"; a rule for a `put` that changes only the bounds; a way out when an honest footer fails the check | Safe. It was the first plan, and was dropped on paper. |
| **A server measures them at the load, and the store records its report** | A list of columns in the order, and the bounds in the confirmation | Chosen. |

To check a bound, a server must measure it. The writer's copy then adds only ways to disagree. Data digests already travel from servers to the store in this way.
External servers and engines that measure nothing need no rule: they report nothing, so their segments are read. Bounds stay with a segment's id, so other data never inherits them.

The first version measured only in the change that loads a segment. But an import gives a new table its settings last, and people name columns after their data is in.
A rule that a repeated `put` measures again was written, and then replaced by a pass in the roster. That orders replicas which are held already, and records the answers, 32 from each server in a version.

## What a bound is

Exact types would need integers of two signs, decimals, floats and a rule for each pair. In their place every number becomes the nearest `float64`, and every text its first 32 bytes.
Neither map can reverse an order, so if all comparisons include their ends, none can go wrong. The price is that `n > 99` reads the segment that ends at 99, and that integers above 2^53 tie with their neighbours.

SQL adds its own conversions. DuckDB compares a `FLOAT` with 0.1 as floats, and reads `'3.6'` as the integer 4, so a gateway widens such conditions. NaN is above every number there, and is kept as infinity.
A file may lack the zone that its table's column has, so conditions on instants are 25 hours wider. The test makes each row a segment, for eleven types and their awkward values.

A count of segments read would let a tenant find the greatest value in rows that it may not see, by halving. A token that filters a table therefore skips nothing by bounds.

## Where routers keep them

| Option | Cost to other tables | Otherwise |
| --- | --- | --- |
| A column or a field in the leaf | The leaf grows past its three cache lines | |
| A second tree by id, like origins | None | Half a page of 2 KB to read for each segment. Not built. |
| **Behind the leaf's replicas, in the same allocation** | One comparison of a length | Chosen. Such a leaf is packed afresh for each change, where others are spliced. |

Each leaf's block begins with the hull of its rows, so sorted data is ruled out 128 segments at a time. `go test ./plan -bench Skipping`, on 400,000 segments and one column:

| | No bounds | Sorted by the column | In no order |
| --- | --- | --- | --- |
| Bytes a segment, in a checkpoint | 15 | 33 | 33 |
| A plan of everything | 0.36 ms | 0.38 ms | 0.36 ms |
| A plan whose condition keeps a thousandth | 0.38 ms | 0.70 ms | **14.5 ms** |
| Narrowing and planning for the newest rows | 0.18 ms | 0.19 ms | 0.18 ms |
| A move | 4.6 µs | **50 µs** | **51 µs** |

Two of these lose. Testing rows one by one takes 36 ns each, where two columns of fixed width should take 2 or 3. The profile is spread evenly over finding the record, finding the column and comparing.
That layout would be the next step, if tables in no order turn out to be queried whole. The slower move is 3 ms a second at 60 changes, so a second kind of splice was not worth having.

Tables with no bounds allocate the same bytes as before. Their times could not be told apart from the machine's noise, at a load of 70 to 100. The geometric means of the best runs were 0.97 of
before for plans and 1.06 for changes. In a second series, the medians of small plans were equal and those of changes 1.0 to 1.25, so a cost of up to a microsecond a change is not excluded.

## Stopping early

| Option | Verdict |
| --- | --- |
| Ask in waves, newest first, keep every result, and watch the Nth row of the merge | Reads nothing twice. But it needs a plan for "these segments but not those", a view into a merge that is under way, and a rule for `strict_groups`, whose partitions would be read from two servers. SQL's results are opaque to the router. Not built. |
| **Run the query on a narrower range, and begin again on a wider one if that has too few rows** | Chosen. Each try is an ordinary query, so hedges, hybrid tables, policies and the checker need nothing new. A gateway uses the same `plan.Narrowing`. |

The rule: if N rows have times inside the narrowed range, every unread segment ends before all of them. Growing segments match every range, and a segment that could tie reaches into the range, so both are read.

The first range could end at the newest segment alone. But partitions end at slightly different times, so that nearly always needs a second try. It instead reaches back to where whole segments have N rows between them,
which is enough at once if nothing filters them. A second try is sized from the first one's yield, and doubled. No try is made that has over a quarter of the segments, and the third is the whole range.

The unsafe default would be to count unread segments as ruled out. They count as missing until the merge has shown otherwise, so a timeout, or a caller that never asks, gives an incomplete answer.

A column in microseconds would pass the test at once, since each value is after every segment's end. So the last row's time must also be plausible. That is only a guard: the column is the caller's statement.

### Figures

`shapes --only '^first'` in `experiments/shapes`: 6,000 segments of 50 rows on 600 stubs, and a router with one processor. Every answer is compared with that of all the segments.
The router's CPU in ms, three runs in turn, at a load of 120 to 200:

| The newest 1,000 rows | Last release | This build, asking everyone | Stopping early |
| --- | --- | --- | --- |
| 32 segments an hour | 459, 396, 404 | 106, 99, 97 | **2.9, 3.1, 2.8** |
| Each server has a segment of every hour | 427, 346, 465 | 90, 98, 93 | 33, 31, 29 |
| All segments cover the same hour | 392, 409, 394 | 95, 81, 89 | 79, 88, 96 |
| One row in 100 passes a filter | 34, 33, 36 | 23, 25, 24 | **29, 27, 28** |
| One in 100,000 | 20, 19, 19 | 20, 20, 19 | **21, 21, 19** |

The target was a tenth of the last release. Stopping early alone gives 0.03, and with the faster merge 0.007. By arithmetic, the floor for 32 requests and 320 KB is about 0.8 ms.
Another seed gave 2.5, 3.2 and 2.8 ms against 84, 104 and 94. With one row in ten passing, the second try asks nearly every server, and it gave 21, 22 and 17 against 25, 30 and 25.
With `--rows 5000`, each server that is asked returns all 1,000 rows: 11.5, 9.5 and 10.4 ms against 175, 191 and 195. Over half of that is reading and ranking 32,000 rows, and an eighth is system calls.

The table's last two rows lose, by up to a fifth. The worst case is a second try that asks every server and still falls short, which would about double the requests. An even filter does not produce it, and it was not measured.

SQL was timed once, on 200 files of 20,000 rows and three servers, at a load of 240. Each statement has a twin on an equal column that has no bounds and is not the table's time. Medians of 15 waits, in ms:

| | Files read | Skipping | Its twin |
| --- | --- | --- | --- |
| One value of a sorted column | 1 | 24 | 94 |
| One value of a shuffled column | 200 | 123 | 139 |
| The newest 1,000 | 1 | 76 | 435 |
| The same, if one row in 100 passes | 11 | 149 | 234 |
| The same, if one in 100,000 does | 200 | **269** | 242 |

## What went wrong

- The lab's new story ran clean under faults, and had checked nothing: its first change was refused every time, for setting `bounds` on a table that did not exist yet. The report now counts such answers, and the test needs some.
- Exports were assumed to carry all of a table's settings. They carry a list of them, so an imported table had no bounds until that had `bounds` too.

## A second check

A model that wrote none of this tried to make a complete answer skip a row, on real processes, and could not.

| Trial | Compared with | Queries | Of those, ruled segments out |
| --- | --- | --- | --- |
| One row a file: 28 types and pairs of types, their extreme values, four zones | One DuckDB | 2,650 | 1,352 |
| Joins, aliases, Hive and added columns, ties inside a millisecond, `OFFSET`, nulls first, infinite times, a hybrid table | One DuckDB | 938 | 568 |
| Stubs: Arrow answers, named versions, shared runs, hybrids and `strict_groups`, during elections, kills, wipes, 400 moves, 25 staged imports and 12 reverts | The query without `where` and `time_column` | 13,032 | 8,055 |

The first trial gave 62 differences, all in columns that only some files give a zone. The fault was the trial's: its DuckDB had copied the files into a table in UTC. Against a view, those columns agreed.

**Stopping early made a partial answer lose sound segments.** If the only server of a newest segment was silent, the first try waited out the timeout. The answer then had no rows, and lacked the whole table.
Without `time_column` it would have lacked one segment. A refusal likewise named every unread segment as timed out, even when it came at once.
And a try that fell short at the timeout counted its segments as covered, though servers had given only their rows inside its range. Such a try is now always dropped.

| Option for `allow_partial` | Verdict |
| --- | --- |
| Never stop early | Right, but it gives up the whole gain for a rare fault. |
| Ask for the unread segments beside the try that is late | It needs the plan for "these but not those" that waves lacked. |
| **Give the tries half the timeout, and then ask for the whole range** | Chosen. Half is enough to get past a silent replica. A try that is only slow is dropped too, and the query then reads everything in half its time. |

**The checker passed seven kinds of wrong answer while a table was partly measured.** It could not tell which segments had been ruled out, so it skipped the plan, the missing segments and the checksum. A route that left out a match passed.
But an answer's plan says which they were. Only the sums of an answer with no plan are now left unchecked, and the lab always asks for the plan. A partial answer's rows are compared too. A hybrid table's still are not.

## A false alarm

One run of the suite had 24 violations: an answer's 8 rows were not the 8 that the lab expected, on both routers and two versions. We first suspected the merge, or a wave that was read twice.
The lab was wrong. A row's id is a hash of its segment's name, seeded with its number, and for names as short as `s59` that hash gives several segments the same ids. Two rows could so tie in time and id.
The router orders such rows by their other columns, as the manual says, and the lab left them as they came. Of 3,000 random tables with such names, 9 showed it.
The lab now orders them as the manual does, and still compares every row in its place. We kept the shared ids, since they give the router ties to break.

## Not done

Engines behind the sidecar cannot measure. Only the time column can stop a query early, though any column with bounds could. `OR`, `LIKE` and `IS NULL` give no conditions.
