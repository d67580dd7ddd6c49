# DuckDB's floor, and what lies above it

**Problem.** [The comparison with peers](peers.md) left three misses: the mix, a million groups or rows, and new files that came into use only after the load had ended.
Every figure here is from a shared machine at load averages of 100 to 330, where the same build's CPU time varied by a factor of 2.8. Compare only figures that were taken side by side.

## The mix

`experiments/peers/floor` runs each statement whole, in one plain DuckDB on one thread, on copies like a server's. These are milliseconds of CPU for a statement, over the same 51 of each kind, before the changes below.
The floor's range is of three runs, a few minutes either side of the cluster's one, whose workers logged each call. The files are seed 2's, and the statements seed 1's.

| Kind | Floor | Gateway | Its worker | Servers | Their workers | In all |
| --- | --- | --- | --- | --- | --- | --- |
| `visitors` | 9 to 16 | 7.5 | 29 | 6.0 | 34 | 77 |
| `latency-percentiles` | 13 to 16 | 7.6 | 23 | 7.0 | 26 | 63 |
| `latency-spread` | 12 to 14 | 3.1 | 12 | 3.5 | 28 | 46 |
| `sections` | 14 to 19 | 3.4 | 11 | 3.9 | 33 | 51 |
| `revenue-so-far` | 20 to 28 | 4.1 | 12 | 5.0 | 44 | 65 |
| `latest-errors` | 6 to 8 | 2.6 | 8.8 | 2.8 | 20 | 34 |
| By the mix's weights | 12 to 16 | 5.7 | 19 | 5.3 | 31 | 61 |

**The floor alone does not explain the missed rate.** At 10,000 a second it would take 11 to 14 cores, and the scanned kinds take 11, of 32. We pay four to five times the floor.
A statement is several calls to DuckDB. The gateway's worker takes 1.5 ms to parse it, 2 to make the part's table, 1.2 for each server's rows and 3 for the last step. Each server that is asked parsed its part for 1.7 ms, and takes 3 or more to run it.
Those do not add up to all of the servers' share. We suspect cold caches, since the floor's one process never sleeps, but did not test that.

**The floor does leave no room for the p99.** That lets one of these statements in nine pass 25 ms. In four later runs at a higher load, the floor's p90 was 18 to 22 ms for `latest-errors`, and 23 to 74 for the other five.

| Change | Gain |
| --- | --- |
| DISTINCT with no GROUP BY is merged by DuckDB's aggregate, and not by `list_distinct` | Two lists of 630,000: from 680 ms to 49. The gateway's worker, for `visitors`: from 66 to 86 ms, to 24 to 29. |
| A server vets a part once for all its constants | One parse on each server that is asked. With the changes to base64 and replies below, servers' CPU fell by 10 to 23%. |
| All together, in five runs side by side | 110 to 88 ms, 112 to 87, 141 to 116, 161 to 118, and 169 to 136 |

| Tried on the floor, and left out | Outcome |
| --- | --- |
| Row groups of 32,768 | Slower for five kinds of six: `latest-errors` took 12 ms, and not 6.4. |
| A page index, with row groups of 491,520 | 8 to 26% faster, in one run. A file took 1.4 s to copy, and not 1.2, and we have not checked what that index makes of NaN. |
| No Bloom filters; larger caches in glibc's allocator | Within the noise |
| A correlated subquery for DISTINCT with GROUP BY | 235 ms against 445 for 30 groups, but 1,408 against 239 for 300,000 |

What is left is spread thin: no function has over 7% of the servers' profile.
Afterwards 128 clients reached 2,567 a second, where they had reached 1,668. **That is not these changes' gain:** the load average was 215 and not 524, and a query's CPU was no lower, at 8.7 ms against 8.5. The whole mix was not run side by side.

## A million rows

| Step, on one core (`BenchmarkMillionRows`, three runs in turn) | Before, ms | After | By |
| --- | --- | --- | --- |
| Writing base64 | 39, 40, 35 | 4, 13, 5 | `segmentio/asm`, which uses vector instructions |
| Reading it | 27, 27, 34 | 15, 20, 14 | The same |
| Writing JSON | 122, 197, 127 | 93, 79, 83 | Integers go straight into the reply, eight digits at a time |

An integer in PostgreSQL's binary format fell from 300 ns to 35. The comparison asks for text, so it does not show that.
End to end over HTTP, with both builds up and the mix running beside them, the rows took 503, 306 and 622 ms before, and 312, 260 and 220 after. The gateway's CPU fell from 220 to 340 ms, to 130 to 190.
A million groups, and either answer over PostgreSQL's protocol, showed no gain in time. Both targets are still missed.
Rows still cross the loopback hop in base64, and none is sent before every segment is accounted for.

## New files that came late

Nothing was stuck. Each server of a file of 3.5 million rows spends 1.3 s of CPU to write its own copy, and then 3 s to decode the eleven columns that scans use, before it confirms the load.
On the busy machine a pass so took 3 to 5 s, and 8 when one of the file's servers was dead and the other had its queries too. A table has one pass at a time, and a file came every 3 s, so each also waited for the pass before it.
The last file has only 3 s of the run left. With a tenth of the rows and 50 queries a second, 29 of 30 files were in use within 1.8 s, and the other within 3.5, through the same kills.

A worker's rows now travel beside its reply, where gob had copied them twice. That and a tighter loop cut the server's own share of decoding from 2.0 s to 1.7. **Files still come late.**
To confirm before decoding would switch sooner, but queries would then wait for the decoding. So the drill now keeps its load on until every file is in use, and prints each one's delay.
In three runs, at 1,283 queries a second, those were 3.8 to 7.0 s. No query failed or was wrong, and the p99 was 128 to 154 ms, both within the 15 s and after.
