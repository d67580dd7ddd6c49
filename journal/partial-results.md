# Keeping each sealed segment's partial result

**Problem.** A panel that refreshes scans its whole window again, though only the window's edges have changed.
A model of one server gave 15 to 30 times less scanning with a cache. The goal was a tenth of the servers' CPU. **It is missed:** on hourly files a screen that is left on takes 5 to 7 times less, and viewers who look ten times 3.2.

## Options

| Question | Option | Outcome |
| --- | --- | --- |
| What is kept | A segment's finished totals, or those of a run of segments | Not built. Where each row has its own slot, or a run is cut elsewhere, floats would be added in another order. |
| | The scan's own steps: each slot's keys and totals, in order | Chosen. A replay does the same additions, so no bit of an answer changes. |
| The key | A list of the fields that matter | Not built. A field that orders gained later could be forgotten. |
| | The copy's checksum and shape, and a hash of the whole order but for its window | Chosen. That has the values, the schema, the zone and the token's filter. The dialect is compiled into the plan, and a join is paired in the gateway. |
| A window's edges | Keep them too | Not built. A sliding window never has the same edge twice. |
| When to keep | At the second view | Not built. A viewer who looks ten times would pay for two scans on each replica. |
| | At the first, if the scan had at least four blocks, and two rows for each byte kept | Chosen. Neither number was tuned. |

A window covers a segment by its rows' own times, so never if one has none. Growing segments and the first rows in some order have no partials.
A partial has its segment's first and last time, so a replay needs no column. Barred columns are still checked first.

**Tenants.** Only orders with the same filter share partials, even where a statement's own condition gives the same plan. So a quick answer says nothing of what was asked under another filter.
Tokens with one filter can tell that one of them has asked a statement. All share the memory, so a tenant whose partials are dropped can tell that the server is busy, as it can from its waits.

## On an idle machine

`peers viewers --hourly --rows 47000000 --viewers 250`, one run on 32 cores. These are the servers' CPU for a view, in ms, with `--no-partials` and then without that flag. Every answer was right.

| Windows | First views | Later views | The same once more | First and later together |
| --- | --- | --- | --- | --- |
| A week or more | 22.3; 24.2 | 20.4; 4.4 | 19.8; 2.8, or 7.0 times less | 3.3 times less |
| The mix's own | 8.1; 8.8 | 9.7; 2.4 | 9.4; 1.7, or 5.4 | 3.2 |

Later views cost more than the third pass because each replica must see a panel once. With two replicas and ten views, free replays would give five times less, and no more.

## On a busy machine, while replays still looked up their columns

`peers viewers --rows 47000000` runs two clusters at once, each of four servers with two replicas. Viewers take one of 34 kinds of panel and one of 2,000 uneven tenants, and look ten times on average.
No two views have the same bounds, but they differ by under a millisecond, so no window passes a whole segment. One kind that DuckDB answers is left out, and the balancer adds no extra replicas.

These are the servers' CPU for a view, in ms, without partials and then with them. Each is one run on four shared cores, at load averages of 50 to 60, on seeds that no change was tuned on. Every answer was right.

| Files | Windows | First views | Later views | All views |
| --- | --- | --- | --- | --- |
| Hourly, in order of time (seed 2) | A week or more | 25.3; 27.5 | 26.8; 7.6 | 2.9 times less |
| | The mix's own | 10.5; 11.0 | 11.7; 4.9 | 2.1 |
| Daily, sorted by tenant (seed 3) | A week or more | 2.3; 2.1 | 2.8; 2.2 | 1.3 |
| | The mix's own | 1.1; 0.8 | 0.79; 0.68 | 1.2 |
| Daily, shuffled (seed 4) | A week or more | 23.0; 79.0 | 17.2; 7.0 | 1.3 |
| | The mix's own | 9.8; 9.7 | 8.4; 4.9 | 1.6 |
| The same again | A week or more | 32.9; 21.2 | 19.8; 7.4 | 2.4 |
| | The mix's own | 9.3; 9.4 | 8.6; 5.2 | 1.6 |

The hourly files are compared with `--no-partials`, and the others with the build before.
The 79 ms had a p99 of 2 s and over twice the gateway's CPU, as when a replica is still cold and DuckDB answers. That cause was not confirmed, but in the second run the earlier build was the dearer.

**First views on hourly files cost 5 to 9% more**, on either machine, than with `--no-partials`. In `BenchmarkPartial` an hour's piece takes 19 µs to scan, 22 to record and 3.2 to replay, at best.
Barred columns are now checked once for a run of like segments, which took about a tenth of the scan's time on hourly files. It does not make up for it: against the build before, on 20 million rows and a crowded machine, first views cost 21 and 33% more in one run, and the third pass 4.2 and 5.1 times less.

## What stands in the way

- **First views.** With ten views of a panel, even free refreshes would give only ten times less. Here about nine viewers in ten have a panel that no other has.
- **Replicas.** Each replica makes its own partials, and the router may ask either. A trial with an `affinity` for each panel took the shuffled files' later views from 7.0 to 5.5 ms, and 4.9 to 4.6. Its first views of long windows took 30 ms against 20. It was left out, since a busy panel would make a hot spot.
- **A replay is a sixth of a scan,** since it looks up each group of each segment. Keeping whole days of hourly segments would cut that, for plans with no sum of floats.
- **Sorted files leave little to save.** Most tenants have under four blocks in a file.
- **Distinct counts and percentiles** keep every value, so their partials are seldom short enough, and the values are sorted again.

In a short profile of later views on hourly files, scans that found no partial were 25% of a server's CPU, reading the order 11%, finding columns 10%, writing groups 9% and replays 8%.

## What failed

- **Trying the next group before hashing a key** gained nothing that could be measured, and was removed.
- **The first runs,** on 16 million hourly rows of seed 1, gave 1.4 to 1.9 times less. They counted the kind that DuckDB answers, and the loads of extra replicas.

## Tests

Two clusters, with and without partials, get the same generated statements in both dialects, several zones and two filters, and again after files are replaced and types change. Every bit must agree.
Seven faults were put in on purpose: a key without the content, the schema, the zone, the values or the filter, a kept edge, and a growing segment's partial. A test fails for each.
The one in zones at first passed, since those statements had too many groups to be kept. Generated statements often have too few rows or too many groups, so fixed ones do much of that test's work.
