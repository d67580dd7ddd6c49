# A SQL server returns with no decoded columns

**Problem.** On an idle 32-core machine, `peers mixed --seed 5 --runs 1` answers 17,000 to 19,700 queries a second of the kinds that [the scan](narrow-scan.md) takes.
At 10,000 a second the calm p99 is 9 to 10 ms. The target is 25 ms with all answered, while five files are replaced and one of four servers is dead for 5 s of 15. Three runs missed it:

| Run | p99 | Also |
| --- | --- | --- |
| 1 | 27 ms | Just after the 15 s, 1,865 queries got 429, and servers' CPU for a query rose from 0.9 to 2.1 ms |
| 2 | 33 ms | |
| 3 | 1,170 ms | 75,611 of 150,000 got 429, and new files took up to 9 s to come into use |

The 429 said "the gateway has as many statements under way as --max-statements allows". A statement [no longer waits for large columns](wider-scan.md#cold-servers). The figures here are from before that.

## Smaller runs

These had 8 cores of a shared machine, at load averages of 4 to 20, with 4,000 queries a second of a capacity near 10,000.
A trial build logged each decoding, each wait for a column, each declined scan and each answer that took over 25 ms.
For the second column `mix.Days` was 7, so that files were as large as in the full run. Counts are of each run's first 17 s, and the server returns at 10 s.

| Three runs each | 20 million rows in 28 files | 25 million in 7 files |
| --- | --- | --- |
| Calm p99, ms | 4.4 | 7.6 |
| Troubled p99, ms | 13, 13, 11 | 20, 60, 34 |
| Until a new file was in use, s | 0.9 to 1.5 | 4.0 to 10.5 |
| Answers over 25 ms, before the return | 11, 1, 3 | 0, 10, 0 |
| The same, after it | 19, 81, 17 | 1,377; 3,583; 1,947 |
| Columns that the returned server decoded inside a request | 149, 146, 141 | 34, 25, 33 |
| Their mean time, ms | 64, 71, 73 | 337, 393, 368 |
| Columns that other servers decoded inside a request | 0 | 0 |
| Scans that a server declined; failed queries; wrong answers | 0; 0; 0 | 0; 0; 0 |

## The cause

**The slow answers come with the server's return.** Its death and the first two new files caused almost none.

A restarted server holds its files again at once, but its decoded columns were only in memory. A request decodes those that it lacks, one after another, and keeps its worker meanwhile.
So does any request that needs a column which is being decoded. With large files such waits took 14 to 17 of the 28 seconds that its four workers had, and the longest took 1.1 s.

Decoding takes cores from the other servers too, since all share one machine. Each copy of a new file has 11 columns to decode, which takes about 2.5 s in all, and the returned server also loads files.
Until those were in use, servers' CPU for a query was 0.9 ms, against 0.6 when calm. The slow answers far outnumber the 48 to 65 requests that waited for a column.
How many of the rest waited for a worker, and how many for a core, was not measured.

**The 429s were not reproduced,** so their cause is inferred. Two gateways have 512 places, which at 10,000 a second are full once the mean wait is 51 ms. At 4,000 that takes 128 ms.
One column takes longer than either to decode. Why the third run refused half of its queries is not known: that is more than were due after the return, so the return cannot be its only cause.

## Wrong guesses

- **Cold queries fall back to DuckDB.** No server declined a scan.
- **They all decode the same column.** It is decoded once, and the others wait for it.
- **A new file is cold.** A running server first decodes the columns that it has lately read. Only a restarted one has forgotten which those are.

## Options

| Option | Outcome |
| --- | --- |
| Record which columns are read, and decode them at a restart before serving | [Tried later](#a-correction). The server would be away for longer, even if it has a file's only copy. It needs a bound in time, and a choice among files that do not all fit in memory. |
| Decline while a column is decoded in the background | Not tried. The whole statement would go to DuckDB, at many times the CPU, just when cores are short. |
| Raise `--max-statements` | Not tried. It would turn refusals into waits, and not lower the p99. |

## A correction

We did then try decoding a restarted server's columns before it serves. The troubled p99 was 32, 23 and 41 ms, against 20, 60 and 34, and the second run had 30 ms just afterwards. The server stayed away 5.0, 8.1 and 9.5 s longer.
Slow answers still began at the restart, while that server was not yet serving. So the likelier cause is that decoding takes cores which all the processes share, and not that workers wait. We did not profile that, and did not keep the change.
