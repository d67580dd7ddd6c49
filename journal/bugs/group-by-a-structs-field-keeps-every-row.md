# GROUP BY a struct's field kept every row in memory

**Found by** an independent, model-run tester.

**How it showed.** `GROUP BY geo.country`, with five groups of 16 million rows, ran servers out of 512 MiB if `geo` also had a DOUBLE. `SELECT DISTINCT geo.country` took 4.5 s, and 0.14 s in 31564537.

**Cause.** `first` turns a nested -0.0 into 0.0. To avoid that, groups used `list(geo)[1]`, and [DISTINCT](distinct-changes-a-nested-negative-zero.md) cast each float to text.

**Fix.** Both pass nested floats through `first` as `BIT`. A VARIANT needs nothing: it was wrongly thought to lose the sign too.

| In one DuckDB, on 8 million rows, run once | Seconds | Fault |
| --- | --- | --- |
| `first(geo)` | 0.14 | Loses the sign, as do `last`, `any_value`, `min`, `arg_min` and `mode` |
| `list(geo)[1]` | 0.77 | Keeps every row |
| `first`, with floats as text | 2.14 | Slow |
| **`first`, with floats as bits** | 0.22 | |

**Test.** `TestAServerKeepsOneNestedValueForEachGroup`, `TestGroupsAndDistinctRowsKeepTheSignOfAnyNestedZero`.

**Cost.** Servers still cast each such float.
