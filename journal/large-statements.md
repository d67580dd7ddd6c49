# Large statements: rounds, sieves and poured parts

**Problem.** Servers could send about 48 MiB for one part. That refused 14 of ClickBench's 43 queries, most of them for a top 10, and 15 of TPC-H's 22 at scale 5.
The aim was all 43 within 1.5 times one DuckDB's time, with none over 5 times, and 16 of the 22. **All are now answered. The aims for time are missed.** [A later entry](statements-in-duckdb.md#large-statements) has profiles by function.

## What was done

1. **Rounds** find the top groups. Each share sends its best 8,192 and its lowest score, which bounds the rest. The groups with the highest bounds are then fetched whole, by hash.
   The answer stands only if its lowest exact score reaches the bound on every other group. Otherwise each share sends every group's hash and score, and failing that, every group.
2. **A sieve** has one bit for each hash of a join's smaller side. It goes to the larger side's servers in the part's SQL. The last step still makes the join.
3. **A part that is still too long is poured:** it is streamed into its table in the gateway, which is then the only limit.
4. **The last step runs on all cores** once parts have sent 8 MiB. DuckDB splits its groups by hash, within `--memory`. It does not if two SELECTs merge one part, since their sums of floats must be equal.

Rounds and sieves are plain SQL, so a server needs to know nothing of them.

## Why these, and not the others

| Option | Why not |
| --- | --- |
| A threshold round, in which each of n servers sends what passes an nth of the tenth best | It needs a third scan, and the same n in each round. A share's own cut holds however the next round is shared out, so a server may die between them. |
| Asking servers once for each slice of the hashes | ClickBench's 33 has 20 million groups, which by arithmetic is 30 scans. Hashes and scores alone are 320 MB, in one. |
| Sending the smaller side's rows | A request holds 1 MiB, and an older server takes no more. That is about 4 million bits, or 100,000 keys with no other column. |
| Rounds on a stream | No version fixes its rows. It gets one part, poured if need be. |

## Figures

Four servers and one DuckDB took turns on six cores, with default settings. **The machine's load average was 180 to 320,** so trust the verdicts, then processor time, and elapsed time least.
Ratios are geometric means of best times, each plus 10 ms. A query had two to five tries, so the scan was often still decoding its columns, and that work counts.
ClickBench's table was generated by rule, with 20 million rows and only the 25 columns that its queries name, and the queries were written out from memory. TPC-H is dbgen's, at scale 2. Scale 5 was not run.

| Suite | Right | Time over DuckDB's | Processor time over DuckDB's | Over 5 times as slow |
| --- | --- | --- | --- | --- |
| ClickBench | 43 of 43 | 1.9 | 2.3 | 5, 6, 9, 10, 11, 12, 30, 32, 40 |
| TPC-H | 22 of 22 | 3.8 | 2.5 | 2, 3, 5, 7, 12, 13, 18, 20, 21 |

Before, the same run of TPC-H answered 10.
That run of ClickBench came before two changes: plain sums, and a limit on the scan's groups by their count. Twelve queries were then run again. Query 30 went from 43 times to 3.5, and 40 from 6.8 to 4.5.
Queries 5, 6, 9, 10, 11 and 12 took 10, 11, 16, 18, 8.7 and 6.1 times, where the first run had 8.8, 11, 6.2, 8.1, 6.8 and 5.6.

### The cases that lose

These are seconds of processor time, as the operating system counted them for each process. No profile by function was taken. The roofline is one DuckDB's for the whole query.

| Query | Roofline | Servers | Gateway | Where it goes |
| --- | --- | --- | --- | --- |
| ClickBench 5, distinct users | 0.7 | 3.2 | 0.8 | With `--no-scan` servers take 2.2, and their bare SQL takes 1.0. The gateway must find the distinct values again, which is about the whole roofline. |
| 6, distinct phrases | 0.7 | 6.4 | 1.4 | 3.6 with `--no-scan`. They are probably too long for one answer, and so are worked out twice. |
| 9 and 10, distinct users by region | 1.0, 1.3 | 6.5, 7.0 | 1.0, 1.5 | 4.6 and 5.2 with `--no-scan`. There are two rounds, and the best regions hold most of the users. |
| 11 and 12, distinct users by phone | 0.2, 0.3 | 1.7, 1.4 | 0.1 | Their few groups needed no rounds, and now cost two. Once the scan had its columns, in another run, they took 0.15. |
| 32 and 33, groups of one row | 1.2, 3.8 | 3.4, 9.9 | 0.9, 5.7 | No cut proves anything, so there are three scans, and every hash travels. |
| TPC-H 7 | 0.3 | 3.4 | 2.0 | Its `OR` of two nations is no table's own condition, so no sieve removes anything. |
| 13 | 1.1 | 1.2 | 3.0 | A `LEFT JOIN`'s `ON` filters nothing on servers, so every order's comment travels. |
| 18 | 0.9 | 4.5 | 1.8 | The subquery's orders do not sieve the join. |
| 20 | 0.2 | 0.8 | 1.2 | The parts come from `IN (SELECT …)`, which gives no sieve. |

Two things stand in the way of 1.5. A server runs a part on one thread, so four servers use four cores. And whatever crosses servers is hashed twice.

## Wrong guesses

- **The scan was the largest loss,** and not the rounds. It gathered millions of groups, found them too large, and left the statement to DuckDB: query 17 took 10.0 s of processor time, and 3.0 with `--no-scan`.
  A plan that wants few groups is now declined at 131,072. Distinct values have no such limit, since the scan is the faster way when they fit.
- **The first round sent the leaders' distinct values too,** in the hope of needing no second. For query 14 that was 13.3 s, against 5.4 with hashes alone.
- **Streams were ruled out when a plan was made.** A kept plan outlives that, so a table that gained a stream would have had rounds. A test caught it, and it is now asked each time.
- **The smallest table went first.** TPC-H's 12 then sent every order, and took 1.8 s. With the filtered line items first it takes 0.5.
- **`EXISTS (SELECT * …)` fetched every column.** With that and the order changed, TPC-H's 21 went from 27.9 s to 2.8.
