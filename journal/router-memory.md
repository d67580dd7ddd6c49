# A router's spare memory

## The problem

A router should stay within 300 MB. Beside whole-table queries it reached 306 MB on `wide` and 349 MB on `random`, whose snapshots
are 70 and 120 MB. The collector lets the heap grow to 1.5 times what is live, and the program's own pages are 25 MB.

I expected the whole-table queries to be the cause. They only make enough garbage for the heap to reach its goal. The goal
had been raised by the runs before them, on the same process.

| Heap profile, after other load | Live | Allocated since the start |
| --- | --- | --- |
| A loop's output buffers (`random`, after 4 s of routes) | 30 MB | 182 MB |
| The ids of idle and large jobs (`wide`, after ladders and overload) | 26 MB | 157 MB |

Both were stacks of reused memory of any size. Sizes are heavy-tailed, so each buffer sooner or later meets a large message, grows, and
stays large. A hedge of a whole-table query also regrew all 3 MB of its ids to add a few hundred.

## Options

| Option | Why not, or result |
| --- | --- |
| A lower `GOGC`, or a memory limit | Not tried. It leaves the waste, and on one core each collection delays queries. |
| Drop whatever is over some size | Not tried. One query in a hundred has over 2,000 segments, which would be about 5 MB a second of garbage at the peak. |
| **Pools by powers of two** | Buffers: 4 MB live, and 4 MB ever allocated. Ids: 8 MB live, the plan of a whole table included. |

A loop's buffers are its own. Ids are in a `sync.Pool` for each size, since runs of `scatter` belong to no one goroutine. Each plan of a
query takes its own block, so a hedge copies nothing. A block that an outrun `Send` may still be reading is left to the collector.

After routes, overload and then whole-table queries on `random`, the live heap is 137 MB where it was 172, and the peak 276 MB where it was 357.
[Performance](../docs/performance.md) has every shape. Up to four large queries run at once, at about 10 MB each for a table of 400,000; these runs have one.
