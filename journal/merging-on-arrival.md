# Merging results as they arrive

## The problem

A router held every result until the last, so their total was bounded by 64 MiB. That allowed 1,300 groups from each of 600 servers, however few groups there were in all.

A merged result cannot be taken out again, and a result that has arrived may still not count: its side of a hedge can lose, and a restart on a new version discards everything.

## The rule

A reply counts for good once no request above it in the tree is pending (`scatter.Run.Fate`). Only such replies are merged early. A restart drops the whole merge.

At the end the router checks that each result that it merged is among those that count, and otherwise refuses. The property test of `scatter` checks every fate after every event, cuts included.
A test on real processes runs hedges, retries, damaged streams and restarts. Without the test of ancestors, or without the drop at a restart, and with the last check off, it counted segments twice.

Arrival order decides nothing. Sums are exact, and [ties go by values](merging-rows.md#order-and-limit), as before. Adding floats as floats would be quicker, but one version would give different answers by turns.

## Options

| Where to merge | Why not, or why |
| --- | --- |
| On the loop, as each comes | A hundred results in one turn would stall it for about 8 ms. Not built. |
| A merge for each side of a race | Memory would follow the races too, and whole merges would have to be merged. Not built. |
| **Steps beside the loop, once 1 MiB waits** | Smaller queries take the path that they did. A step holds a turn only while it computes. |

| Parked results that may be here, unmerged | Why not, or why |
| --- | --- |
| 8 MiB | The process peaked at 94 to 131 MiB for 100 x 10,000, against 177 with nothing merged early. But a result that waits on its server counts against the timeout, so a slow merge could fail a query that used to pass. |
| **An eighth of the memory: 64 MiB** | About what could be held before is never held back. It peaks at 147 to 182 MiB. |

## What it costs

The guess was that warm results would merge faster. They did not: CPU is [5 to 9% higher](merging-columns.md#what-each-change-gains-alone), about the noise. The gain is that 100 x 10,000, which was refused, takes 152 to 170 ms.
With buffers kept for reuse, 6 x 100,000 back to back peaks at 190 to 198 MiB, against 160 to 166 in 97b36fe6.

Results of up to 256 KiB are not parked, so nothing slows them if they come faster than they are merged. A fetch that is held back looks late, and may be hedged. A program's own merge still gets all results at once.

## What a tester found

A model sent bursts of merges, each of 100,000 groups from three servers. Such groups are several times the size of their results, and every query held its groups at once. 97b36fe6 had built them for a few queries at a time.

| Answered, in two bursts | Of 20 | Of 60 |
| --- | --- | --- |
| 97b36fe6 | 20, 20 | 25, 24 |
| Every query merges early | 18, 16 | 19, 14 |
| **None begins to while others hold an eighth of the memory, unless it has that much of results** | **20, 20** | **36, 35** |

The rule may cost a little under [overload](admitting-by-size.md). In seven turns at load averages of 220 to 360, 100 x 1,000 kept 73 to 102% of its peak with it, and 71 to 112% without. The medians were 86% and 100%, or 45 and 49 answers a second.

The tester also found that [a stopped merge gave an array back twice](bugs/a-stopped-merge-frees-twice.md). On 2,500 random merges of JSON, the status and the rows were those of 97b36fe6, byte for byte.
