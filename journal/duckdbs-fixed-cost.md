# What surrounds DuckDB

## The problem

[The comparison with peers](peers.md) began badly. On two cores, a gateway answered 38 dashboard statements a second, with 51 ms of processor time for each,
and its servers took 28 ms more. A million rows took 2.5 to 3.6 s, where ClickHouse took 0.13. The scan now takes the simple statements. This entry is about all the others,
and about the way from an answer to its client. Every figure is from a shared machine at load averages of 30 to 350, so compare only those taken side by side.

## Planning

We had taken DuckDB's fixed cost for about 1 ms a statement. That is so of each call, and a trace showed twenty of them in the gateway: two to parse, eight to print a tree,
four to describe, two to work out a time, and four to make and read views and tables. Only the last touches a row.

| Option | Outcome |
| --- | --- |
| Plan inside the worker | Not built. It saves the pipes, but the calls take 22 ms even within one process. |
| Keep each call's result, by its text | Not built. Every text has the statement's values in it. |
| Keep plans by an outline of the SQL's text, as the scan does | Not built. It saves one more call, but parameters and the catalog's rewriting exist only in the tree. |
| **Keep plans by the tree, less the literals of each WHERE** | Three calls: parse, make the part's table, and run the last step. |
| Also keep a prepared last step in each worker | Not built. A connection would outlive its tenant's statement. |

A literal in a WHERE can decide whether a statement binds, and which segments it reads. It cannot decide a column's name or type. So a recalled plan's part is bound and pruned again
with its own values, and the rest is reused. A plan is kept only if it has one part, and if filling its holes gives back the very text that was just planned.

Drivers that do not name their statements have each one parsed and described whenever it runs. That cost a dozen calls even where the scan then needed none. Those answers are now kept too,
for as long as the statement's names find the same tables.

| Processor time, three runs of `BenchmarkFixedCost` | Afresh | Kept |
| --- | --- | --- |
| The gateway's share of a statement, with no rows | 22, 32, 22 ms | 6.6, 7.8, 7.3 ms |
| The types of its parameters | 8.2, 8.0, 4.9 ms | Under 0.06 ms |

Both columns read a plain timestamp in Go, which saves four of the twenty calls. Its gain was not timed alone: in the trace those calls took 3 ms.

The test plans each statement both ways, and compares the two plans. It found that a stopped clock's time could stay in a kept plan, inside a column's alias, where no hole can be.
No answer depended on it, but such plans are no longer kept.

## Servers' files

Snappy was the largest item in a profile of servers' workers, at 16%. These are 100 statements of the mix's hard kinds on three days of its rows, in one run.

| The server's own copy has | Mean; median, ms | MB |
| --- | --- | --- |
| DuckDB's defaults | 11.8; 8.5 | 163 |
| Row groups a quarter the size | 11.6; 8.7 | 164 |
| LZ4 | 11.1; 7.8 | 163 |
| No compression | 8.5; 6.2 | 225 |
| **Parquet's version 2 encodings** | **8.7; 6.3** | **117** |
| Those, and no compression | 8.4; 5.9 | 119 |

We had expected small row groups to win, since most tenants have few rows. They changed nothing. Sorted times are simply better kept as differences than compressed.
Compression stays, for text. A test holds the differences to be exact at every width.

## An answer's rows

Each value was a Go string with a pointer to it. The rows were built into one JSON text, which `encoding/json` then checked and copied.
Now an answer stays in the columns that DuckDB exported, integers included, and is written to the client in pieces.

A statement that deals with each row by itself also skips the gateway's DuckDB. Servers run all of it, and the answer is their rows. The other design was to read the servers' plain columns in Go.
That would have needed DuckDB's way of writing each type, a second time. The price of ours is that text can be longer than its column, so such a statement meets the limit on results sooner, and is then sent in another way.

| A million rows, ms | Over HTTP | Over PostgreSQL's protocol | The gateway's CPU |
| --- | --- | --- | --- |
| Before | 2,731, 2,497, 2,592 | 3,625, 2,830, 2,822 | 2,860 to 3,490 |
| Both changes, and base64 read without `encoding/json` | 315, 312, 383 | 493, 530, 504 | 230 to 300 |

The three were not timed apart. Replies to PostgreSQL's extended messages now also share a packet, as they do in PostgreSQL. That was not timed alone either.

Writing the JSON was then half of the gateway's time, on one core, so four pieces are now made side by side. **That has shown no clear gain yet.** The medians of nine runs, without and with it, were
308 and 341 ms for the rows, and 417 and 355 for a million groups. With every server asked they were 371 and 287, and 336 and 382. It needs an idle core, and the machine had none.
