# Merging rows

## The problem

The router merges about six results of ten rows for each query, on its event loop, and now and then 64 MiB. Which
replies count, and their order, vary from one run of a query to the next, so the merge must depend on neither. Engines in
different languages spell one value differently: Python writes `1.0` and `"\u00e9"` where Go writes `1` and `"é"`.

## Sums

| Design | Why not, or why |
| --- | --- |
| int64, and float64 for the rest | Float addition rounds at each step, so one version gives different answers by turns. Whether a step overflows also depends on the order. Not built. |
| Exact float sums, rounded once | Independent of order, but a column of prices adds 0.1 and 0.2 to 0.30000000000000004, and each value must be parsed to a float first. Not built. |
| `math/big` fractions | Plainly right, and allocates for each value. It is the test's slow merge. |
| **Fixed-point decimal, in limbs of 18 digits** | Exact, and the digits of the text are added where they stand. Four limbs hold nearly anything. A sum that meets 1e300 moves to 56, on the same code. |

Only a total is checked against 64 bits. A sum of floats may have more digits than a float has; the client's parser
rounds it once.

## One form for keys and extremes

A value is rewritten so that equal values have equal bytes, and `bytes.Compare` orders them. That one form serves to hash,
to find a minimum and to sort. Sorting the output makes an answer the same bytes every time, which lets the DuckDB
example compare answers as strings.

Half a surrogate pair and bad UTF-8 are errors. Decoders replace them by U+FFFD, which would join two different keys.

## Columns that do not match the merge

Dropping a column that is not named is right: it is what `SELECT` does. A missing column must count as null, since some
encoders leave nulls out. Together those let a misspelled `by` put every row in one group, under a null key. Refusing whenever
no row has a named column would instead fail a sound query on a day when that column is all null. So the merge refuses only
when both signs show: a named column that no row has, and a column in some row that is not named.

## Speed

This section is of the first, row-at-a-time merge. [Batches of cells](merging-columns.md) have replaced its loop.

`BenchmarkMerge`: rows of four columns, with one string key, an integer sum, a decimal sum and a maximum. The machine was
shared, with about twice as many threads ready to run as cores, so each cell has the best and the median of 40 runs, in µs.

| 6 results of 10 rows | 10 groups | 60 groups |
| --- | --- | --- |
| Everything read by `jx` (the commit "merge: combine servers' rows exactly, reading them with jx") | 21, 37 | 33, 57 |
| **Rows read by hand; short numbers added and written directly** | **10, 21** | **28, 43** |

In single runs, reading by hand alone took 36 to 24 with 10 groups. `jx` still checks escaped strings, numbers and
nested values, and a fuzz test holds the two together against `encoding/json`. The guess that reading would be nearly all
of the cost was wrong: after that change it was 22%, with 48% for folding and 26% for sorting and writing. With
60 groups the aim of 20 µs is missed.

| 64 MiB, a million rows, one run | Time | Longest between yields | The process's peak, with its input and output |
| --- | --- | --- | --- |
| 1,000 groups | 0.27 s | 0.5 ms | 203 MiB |
| No two rows agree | 3.0 s | 4.8 ms | 496 MiB |

Arrays grow by copying in pieces, and the sort yields from its comparison, because `append` and a plain sort would
each hold the processor for long. One value is never split, so a string of many megabytes is read with no yield.

The bold row was measured with plain numbers found by hand too. That scanner repeated JSON's grammar for numbers, and has been
removed. On a busy machine, 10 groups took 18 and 20 µs of processor time with it, and 22 and 23 without: about 4 µs a merge.

The direct way to add a short number was a second reader of numbers, beside `parseNumber`, and has been removed too. Counted by
`cachegrind`, as the difference between 5,000 and 1,000 merges, a merge takes 240,000 instructions against 212,000 with 10 groups, and
430,000 against 401,000 with 60. That is 13% and 7% of the merge alone, and nothing for a query that has no sum to merge. Whole queries were not timed.

## Memory

abcc96d reserved five times a merge's input, which is what ordinary rows need. But each group has every column that the merge names,
at 40 bytes a sum, whether or not a row had it. 2.7 MiB of rows with only a key, under 200 sums, took 1.6 GiB. Results of under
64 KiB reserved nothing, and ran on the loop.

| Design | Why not, or why |
| --- | --- |
| Reserve the worst case: no two rows agree | Refuses the usual large merge, whose rows mostly agree. Not built. |
| After each row, reserve 2.5 times the bytes in use, to cover growth | No way out of a half-done row is needed. But by arithmetic, 64 MiB of distinct rows would no longer fit the default budget. Not built. |
| **Ask before each array is made** | Exact: those 64 MiB reserve 267 MiB, where they reserved 320. A refusal leaves by a panic that `Append` recovers, since an error would pass through every step of folding. |

The first MiB is free, so that a small query never fails for a large one's sake. Few merges run at once, which bounds that. A merge
with many columns counts as a larger one when the router decides whether to run it on the loop.

## Order and limit

A top ten used to mean fetching every group, and raw rows could not be merged at all. Both now pass through one ranking: a heap of at
most `limit` candidates, each with a key in the sortable form, its bits flipped for a downward column. A whole row is not copied; the
candidate points into the reply. `BenchmarkMerge`, two runs on a shared machine, so trust the bytes more than the times:

| A million rows | Time | Allocated |
| --- | --- | --- |
| Whole rows, 64 MiB, all sorted and written: about what a sort and then a cut would cost | 3.1, 3.4 s | 620 MiB |
| **The same, top 100** | **0.30, 0.48 s** | **65 KiB** |
| Top 100 of short rows, each displacing the last | 0.28, 0.30 s | 25 KiB |
| Top 100 of short rows that all tie | 0.26, 0.34 s | 26 KiB |
| Groups, no two rows agree, all written | 3.2, 4.2 s | 697 MiB |
| The same, top 100 | 1.3, 1.7 s | 454 MiB |

A top of whole rows costs about what reading them does. Groups must all be held, since the last row may lift any of them.

| Ties between whole rows | Why not, or why |
| --- | --- |
| By arrival | The rows at the limit would change with which server replied first. Not built. |
| By the rows' text | Cheap, but 10 comes before 9, and spelling decides. It remains as the last resort, between equal rows. |
| By the other columns as they stand | Two engines need not write columns in one order. Not built. |
| **By the other columns in name order, encoded at a row's first tie** | Depends only on values, and rows that never tie never pay. |

Servers' rows are not assumed to be sorted, though that would allow stopping early: their collation and their place for nulls may differ from ours.

Sorting by a sum showed that a total can be smaller than any number that may be read (1.000001e-399 less 1e-399), which the sortable
form's exponent could not hold. Its bias now covers the widest sum.

With no `by`, abcc96d answered `[]` when no row came. An engine's `count(*)` always gives a row, so that happened just when every segment was pruned, and a
client that read `result[0]` failed only on an empty time range. There is now one row. It has null, not 0, since the merge cannot tell a count from a sum.

## No merge for sketches

A distinct count and a percentile seem to need sketches, and so a binary format that every engine must write. But HyperLogLog's registers are
a `min` by register, and logarithmic buckets are a `sum` by bucket. Taking the least hash, not the most leading zeros, leaves the servers' SQL with only `&` and `>>`.
On the test's 46,000 rows the recipes gave 23,071 for 23,119 visitors, and 2,108 for a 99th percentile of 2,119. The price is JSON: up to 4,096 rows from each server.

For anything else, `router.StockMerge` is a `MergeFunc` to wrap. The router's memory budget and its yield travel inside `router.Query`, so that a wrapper cannot forget them.

## A merge that says nothing, or one thing twice

`encoding/json` keeps the last of two equal keys, so `{"sum":["a"],"sum":["b"]}` dropped `a`. And `{}` answered `[{}]`. Both are now
refused. The same reader served members' small requests, the command line's `--merge` and the lab's traces; they now share
`strictjson.Decode`, which follows the Go type, so that `Force` repeats `force` in a struct but not in a map or a payload.
The second version of `encoding/json` does that by itself, and should replace it once Go ships it without an experiment flag.

## The output grew for every row

Before each row the writer reserved 32 KiB. Between 32 and 64 KiB of output, that gave exactly the room asked for, so the next row copied the whole buffer again.
Writing 97 KB allocated 49 MB. The merge's benchmark missed it, since it reuses its output and had no size between 60 rows and 64 MiB. The writer now reserves twice
what it needs, and a test bounds allocation at every size.

`tidemark lab bench --scale 0.02 --servers 30 --stores 1 --pin 28 --payload 256 --rows 2000 --merge --rate 30 --duration 8s --warmup 1s --overload --seed 4102`, three runs each in turn, on a quiet machine:

| | p50, ms | p99, ms | The router's core |
| --- | --- | --- | --- |
| 97b36fe6 | 766, 782, 694 | 1,853, 1,812, 2,183 | Full |
| cc84ff1c, whose only change to the merge is this | 7.6, 4.3, 5.4 | 52, 29, 26 | 0.46, 0.38, 0.39 |

The first row is a full core, so its waits overstate the gain.
