# A cheaper search for few servers

**Problem.** Without replica groups, the search for few servers is two thirds of a plan of 400 segments.
With 1 to 7 replicas such a plan took twice as long as a sorted array's first fit. The search must get
cheaper without asking more servers: one request costs a router about as much as the whole plan.

## Which search

A throwaway simulation, 66 servers and 600 random cases a row. Mean servers asked, after dropping any
that are needless:

| Replicas | Segments | Greedy | Start from all, and drop the least used first | Greedy for half, then that |
| --- | --- | --- | --- | --- |
| 3 | 8 | 5.76 | 5.72 | 5.76 |
| 3 | 64 | 20.1 | 20.6 | 20.0 |
| 3 | 400 | 38.1 | 39.5 | 38.8 |
| 1 to 7 | 400 | 45.8 | 45.9 | 45.8 |

Dropping needs one count of each server, where greedy needs four or five at 400 segments. But there it asks
1.4 more servers, which costs more than the whole search. On the real code, with costs that vary by a fifth, the two cross
between 16 and 25 segments. So dropping is used up to 20. The first limit was 32, and a test against the
textbook search showed that it was too high.

Coarser grades lost too: accepting any server within a quarter of the best saved a fifth of the counts
and asked 0.5 more servers.

## Designs raced

Microseconds for 400 segments of one or a few partitions, builds in alternation.

| Design | 3 replicas | 1 to 7 | Kept |
| --- | --- | --- | --- |
| Before | 11.9 | 17.7 | |
| Bits set straight in the final matrix; uneven replicas decoded four at a time | 11.3 | 15.0 | yes |
| And: servers with a sole replica first, then a search among only the segments that they lack (ef517af) | 11.4 | 10.9 | yes |
| Prices set once for each hand of about 66 segments, not for each segment | 11.5 | 11.1 | no: no faster, and less even |
| Count a whole grade again without branches, then open one server | 12.1 | | no |
| Rounds over an array in place of graded lists (8a78b77) | 13.1 | | no |
| Count and grade in one loop, with no closure (59d3e69) | 10.7 | | yes |

The wrong guess was that mispredicted branches bound the greedy search. Both designs that removed
them were slower. Building for `GOAMD64=v3` gained under 2%, so the run-time test for a population count is not it either.

With 1 to 7 replicas, 400 segments have about 57 with one replica. Their servers must be asked, and hold
about 95% of the rest, so the search shrinks from 400 needs to about 20.

The same step gives a second search to the segments past the first 512, which used to take the first fit.
That makes a plan of 4,000 with 3 replicas 7% slower (38 to 41 µs). Over the mix, servers a query went from 16.3
to 16.2 (spread) and 17.9 to 17.8 (uneven), and stayed at 13.3 (flat).

## Not built

- **A cover remembered for each leaf.** Covers of different leaves have no reason to agree, so the union of four
  would ask nearly every server. It would also ignore the costs that steer requests into shared writes.
- **A window of the latest rows in time order, with its bit sets.** Half the changes touch recent data. At
  the reference rates, a router would by our estimate rebuild the busiest table's window after every few uses.

## Five times the array is still missed

At 400 segments with 3 replicas, 10.4 µs: the greedy search 38%, its bit sets 13%, dropping needless servers and finding
forced ones 7%, choosing for each segment 14%, writing ids 8%, and scanning and pricing the rest. Five times the array would
be 1.9 µs, which is less than choosing and writing alone.

The array does less: its first fit asks 20.8 servers a query on the mix, where this asks 16.5. `array+cover` in the
measures is the array with this same search, from `internal/cover`, and asks 16.6. Against it a plan of 400 is
1.3 to 2.1 times as fast on the shapes without groups.
