# How a growing segment is stored

**Problem.** One bit for each segment must reach routers, deltas, checkpoints and digests. Tables without it should pay nothing, a leaf must stay
within three cache lines, and no earlier build may read a growing segment as a sealed one.

| Option | Verdict |
| --- | --- |
| A column of its own | The leaf's three lines are full: the column of sizes already goes without a base. Every encoder would change. |
| A field among the origins | Routers hold none, and they must know which tables grow. |
| A special `end` | Some range would then miss it, and writers can already give every value but the open one. |
| The sign of `bytes` | That column has no base, so a leaf with one growing row would take 8 bytes for each. |
| **The sign of `rows`** | The row holds `^rows`. That column has a base, so it needs one bit more than the leaf's largest count. No encoder, hash or scan changes. |

These were weighed from the layout, and only the last was built. It goes in format 3, which released builds refuse by its number. They would refuse a
negative count too. A table counts its growing rows as it does those with no partition, so `HasGrowing` reads one field.

## It has no range

The store drops a writer's `start` and `end`. Keeping them would put a test of the flag into every scan, span, index and check of retention, and a
missed one would lose late rows. With the open range, all of those are right as they stand. The price is that of any segment with no range: its leaf's
starts take 8 bytes each.

## What the open range got wrong

The guess was that a growing segment could be treated as any other with no range. These places disagreed.

| Place | What happened | Now |
| --- | --- | --- |
| A hybrid table's boundary | The first growing segment moved it back by `boundary_lag`, and hid the history's last day behind a stream that had just begun. | With only growing segments the history is read to its end. If the stream is older, a last day that is half pushed is read as it is. |
| The guard on a fixed boundary | It passed over segments with no start, and took a growing one in the history to cover every period. | It refuses both. |
| Heat | With no start it sorts as its partition's oldest segment, so the work on it copied the coldest data: 273 replicas in a simulated minute. | Its work counts as a server's other work. Under `strict_groups` it is copied with the partition. |
| Levelling | A fifth server set 80 of 400 growing replicas moving, each to read its stream again. | It stays. The store gives its successor to light servers, which costs nothing. |
| The store's pick | A commit followed the growing segment, so the sealed one lost its place's extra copies, and a shard lost a server that lagged. | A commit follows the newest segment of the partition. |
| Data digests | The first replica to load set the record, and any that was further along stayed offline for good. | It has none. |
