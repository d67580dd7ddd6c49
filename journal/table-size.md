# Planning as the table grows

**Problem.** The same queries should cost the same on 4 million segments as on 400,000. Six shapes are within about 1.2x. With
4,096 partitions (`wide`), runs give 1.3 to 2.0x, the more the busier the machine.

**How we knew.** Both tables in one process, in turn, seed 11. The queries match the same segments, within 0.2%. Thirty
of them, repeated so that what they read stays in the core's cache, take 1.19x as long on the larger table: that is the tree's
one more level. All 922 of that kind take 1.5x. The rest is therefore cache misses.

Microseconds a plan of the mix, from one profile of both (fad1fec, load average 20):

| | 400,000 | 4 million |
| --- | --- | --- |
| Finding the leaves: keys, spans and kids of branches | 0.3 | 1.3 |
| Waiting for leaves and their ids | 0.6 | 1.4 |
| Searching them | 0.7 | 0.9 |
| The rest | 1.1 | 1.3 |

At 400,000 a partition is about one leaf. So two neighbours share a leaf, 24 share a branch, and the 174 such branches stay
in cache. At 4 million each partition's latest rows have a leaf and nearly a branch to themselves. Other shapes have at most
32 partitions, whose latest rows fit in cache at any size. A sorted array grows alike on `wide`: 1.8x on the mix.

## Designs

Least microseconds of 21 rounds, on the mix. Each row is its own race.

| Design | 400,000 | 4 million | Kept |
| --- | --- | --- | --- |
| A leaf holds its schema, and its first group's replicas: a visit reads two pages in place of four (1b10b0c) | 2.4 to 2.2 | 4.2 to 3.3; in another race 3.5 to 3.3 | yes |
| Also load ahead every line of a branch's kids, and more of its spans | 3.7 to 3.7 | 5.2 to 5.7; in another race 6.8 to 6.0 | no |
| Also load ahead all of a leaf's starts and ids | 3.8 to 4.5 | 6.0 to 7.0 | no |
| At load, copy each partition's latest leaves so that they lie together (0577d38) | no change | 3.3 to 2.7 and 3.0 | no |
| Huge pages for the whole heap, by `madvise` | ratio 1.47, against 1.49 | | no |

The first also took 6 to 14% off cold plans of a whole fleet with groups, and 3 to 4% without, for 80 more bytes a change.

Gathering leaves flatters a measure that starts from a checkpoint. In a router, changes replace just those leaves, and
their copies go wherever there is room. The wrong guess was that it gained by sparing the address translation: huge pages
would then have done more.

## Not built

**A directory from each partition to its latest leaves** would skip the lowest branches. If that made finding leaves as cheap
as in the smaller table, the profile above would still give 1.45x, and every change would rebuild a few kilobytes of it.
