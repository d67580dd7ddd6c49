# A member in 2 GiB

**Problem.** With 20 million segments a member must fit a 4 GiB machine with half to spare. Its live heap is 1.1 to
1.3 GiB. After an import and 40 s of 6,000 changes a second, the leader's peak resident size was 2,718 MiB.

This entry has what was tried while checkpoints were in etcd. [Moving them to files](checkpoints-in-files.md) then brought it to 1.8 GiB.

Each figure is the kernel's `VmHWM` over one run: an import with 48 stubs confirming, then `tidemark lab write` for
40 to 100 s. The cluster had 12 cores, at a load average of 20 to 50.

| MiB | Leader: own + etcd's mapped file | Followers |
| --- | --- | --- |
| Before | 1,921 + 796 = 2,718 | 2,397, 2,427 |
| Then (03c9252), and the same file imported a second time | 1,711 + 827 = 2,539 | 2,416, 2,428 |

A member's own memory is under 2 GiB. **Its resident size is 2.5 GiB, and 2.9 in a longer run, which is a miss.** The database holds two
checkpoints and the log, and only a smaller one would close the gap.

## Short runs understated it: 2.9 GiB

Those runs ended before a full-sized checkpoint had been replaced by another. With 4,000 changes a second for 7 minutes after
the import (48ecf90, on 6 cores), the three members peaked at 2,960, 2,937 and 2,904 MiB. Their own memory was level at about 1,700,
and the database reached 1,190. Heap profiles and the runtime's figures divide it so:

| MiB | |
| --- | --- |
| Tables | 620 |
| Name indexes | 300 |
| The log in memory, for 250,000 versions after an import; less once its entries have gone | 250 |
| Raft's last entries and etcd's write buffers | 50 to 100 |
| Garbage between collections | 160 |
| Holes in the heap's spans: 35 after the import, then growing with scattered adds | 200 to 310 |
| The runtime's own | 55 |
| etcd's file: two checkpoints of over 300, and the log between them | 820 to 1,200 |

The roster does not show. The holes were a surprise. An import makes leaves of one size, and an add widens a leaf into
the next size class, so the span that it leaves is neither freed nor filled. Go does not compact its heap.

## Tuning does not reach 2 GiB

One run each of an import and 240,000 changes, on 6 cores that the changes saturated, so their latency says nothing. The patches
are in `experiments/memory`.

| | Highest member, MiB | Cost |
| --- | --- | --- |
| As it is | 2,529, of which 820 is the file | |
| Pieces of 32 KiB, so that raft keeps half the bytes (`small-pieces.patch`) | 1,692 of its own, and a file of 827 | A checkpoint takes 28 to 45% longer |
| A fifth of the log, 96 MiB of garbage, and checkpoints compressed harder (`tuned.patch`) | 2,215, of which 714 is the file | An import over 500,000 segments could not be reverted; two thirds more collections; 8 times the CPU to compress |

Small pieces took 60 MiB from followers at the end of an import, and nothing from the peak. Their run showed 2,282 MiB resident, but only
because no trim had yet mapped the new checkpoint. Checkpoints compress to 59% at zstd's fastest level, 50% at its third
with an 8 MiB window, and 44% at its best, which takes 27 times as long. None of this was kept: it would give up a documented
limit and leader's time under load, and still miss.

By the table, 2 GiB needs checkpoints to leave etcd, and a smaller name index or log as well. The second half proved wrong:
[the first was enough](checkpoints-in-files.md), as it also shortens the log in etcd.

## Unmapping etcd's file: tried and rejected

etcd maps its whole database. Writing touches little of it, so the mapped part stayed under 100 MiB for the first 80 s
of an import. It jumped at trims, and then stayed mapped.

We had the member tell the kernel to unmap those pages, every 200 ms (5cfd59f) and then every 40 ms (7f492ed), as a trim mapped 300 MiB
between two turns. The leader's peak fell to 1,912 and then 1,790 to 1,846 MiB, under the target. But the same pages stayed
in the kernel's cache, where they could be reclaimed before too, so the machine had no more memory free. It also read a
private field of etcd's without its lock. It was taken out (e64d87f).

## The checkpoint's snapshot: 0.3 GiB

The leader's own memory grew by 320 MiB more than its followers', while it wrote a checkpoint. That takes over 30 s, so as not
to delay changes, and all that time it held one snapshot with its name indexes. Adds and drops land all over an index, so
much of it came to exist twice. The leader now encodes the snapshot to a scratch file at full speed, lets it go, and feeds
etcd from the file. Dropping only the indexes would have left the tables' own leaves to double under scattered changes.

## An import's names: 0.3 GiB

Finding duplicates kept 16 bytes for each line. That was free on an empty store, which is how it had been measured. On a full
one it took the leader to 2,138 MiB, even with the file unmapped. They now go to a scratch file in 256 shards, and are sorted one shard at a time. Pruning used the same set, and now uses a bitmap
of the ids that the file names (bba1989). The check took 34 s, against 37.

## Starting collections early did not help

At this size 6,000 changes a second have a p99 of 90 to 160 ms (469 before), in the minutes when the import's checkpoint and trim
are still running. A trace showed marking for 300 ms of every 800, with thousands of assists. Go starts a collection
late in the allowance, so we had the member start each itself and leave the runtime's goal as a backstop
(`experiments/collector/early.patch`). Switching every 10 s within one run:

| | p99 of each 10 s |
| --- | --- |
| The runtime starts them | 88, 134, 101, 117, 163, 169 ms |
| The member does, early | 69, 224, 156, 46, 186, 108 ms |

No gain could be seen, so the simpler one stays. The cause of that tail is not known.

## Since writers wait for routers: 2.1 GiB, at half the rate

`BenchmarkManyWriters -scale 9.1 -duration 120s`, once, with the members, three routers, 48 stubs and the writers all on one machine of 8 cores. It was offered
6,000 changes a second and took about 3,200, with none failed. The largest member reached 2,300 MB (2.14 GiB) after 80 s and ended at 2,185. **Both are misses.**
The busiest member used about 2.2 cores, and routers lagged by at most 178 ms. I did not find whether the machine's cores or the benchmark's 400 writers set the rate:
at 3,200 a second, 400 in flight is 125 ms each.
