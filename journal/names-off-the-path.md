# Keeping the name index off the commit path

**Problem.** Two complaints had one cause. The first 200 ms of changes after an import waited 120 to 200 ms,
which alone took a 25 s run's p99 from about 20 ms to 100. And importing 20 million segments took minutes.

Figures are from one machine with the cluster on 12 cores of its own and other work on the rest, at a load average
of 20 to 50. They are single runs with 48 stubs unless more are given.

## What the profiles said

A trace of the stall showed the leader waiting for its quorum. An import leaves each table's name index one
change behind, and each follower then caught up 150 indexes in turn, between receiving a version and serving it.

In an import, a new name was looked up four times on the leader: to check the op, to seal it, for the undo
record and for the roster. Followers did it once more. The builder was 94% busy, and 40% of that was bringing the
index level with each version. Its rows are in hash order, so in a large table 5,000 names rewrite 5,000 leaves.

## Design

- The draft, made outside the queue, tells `Seal` what it found (`TableDelta.Prior`). The map of recent touches
  already proves that the draft is still true. Builds with `invariants` check each answer against the index.
- A sealed delta has the keys of what it overwrites, so the undo record and the roster use those
  (`TableDelta.Overwritten`). Applying a version now reads no index on any member.
- Every member catches its indexes up in the background each 100 ms, to be ready to lead. A table that is being
  imported is left until it has been quiet for a second, and is then built once.

The cost is that a member elected in the middle of an import must build that table's index first.

## The roster must not be the one to build it

Reading showed that the roster could be the first to ask for that index, under its lock and in the sequencer's queue.
To time it, we killed the leader 3.5 million segments into the import of one table, while a writer made small changes to
another. That alone cost only the election, 1.4 s: the roster looks a name up only to amend or unload a replica. So we also
wiped one of the 24 stubs at that moment. The cluster had 6 cores.

| Longest small change after the election | Three runs |
| --- | --- |
| Before | 3.3, 4.0, 4.1 s |
| **A term leaves a table's replicas alone until it has seen its index built** (106c1bd) | 0.58, 0.54, 0.29 s |

No server was at risk of being marked down, since silence is not counted while the lock is held. Building the index in the link's
reader, before it takes the lock, would have created that risk: that goroutine also hears the heartbeats. Looking up by key
needs no index, but a `put` can change a segment's key and keep its id, so a listed replica could have been unloaded.
Changes to the large table itself still wait for the build.

## What went wrong

At 2.2 million segments the first version (48966be) gained nothing: 9.8 s before and after. The leader had begun to
build indexes from nothing. A backlog counted its edits from the last index that was built *when it was made*, and
the builder had always reset that count by reading the newest version. Now the readers trailed it. Raising the
limit, our first guess, only put the rebuilds further apart. Counting from the last index built ended them (045fc0a).

| Commit phase of an import | 2.2 million | 20 million |
| --- | --- | --- |
| Before | 9.8 to 11.9 s | 165 s |
| Index off the path, and 6 changes in flight (07e009b) | 7.9 s with 4 in flight, 8.2 with 8 | 108 s |
| That, with tables taken by turns (f8de95c) | | 122 s |
| **In the file's order, with less garbage** (993f66c) | 7.3 to 8.9 s | 98, 106 s |

Catching up was still 87% of a core, one change after another, so we dealt tables to eight spools and had changes in
flight work on different ones. It started faster and ended slower. Late in the run the collector was 27% of the leader's
profile, half of it in assists, at 7 KB of garbage a segment. That was reverted. Sizing buffers once and reusing
the compressor took the garbage to 4 KB, and the time by under a tenth. Taking
tables by turns was not tried again after that.

What is left is spread over parsing, the leader's index, the builder and the collector, and the check of the file, at 17 to 22 s.
Leaving the leader's index alone too during an import would need a look-up that reads the backlog. It was not built.

In `BenchmarkPaths` at 2.2 million, one run each at a load average of 12 to 17, a change of 200,000 segments went from
2.1 to 1.6 s, and the longest small change beside it from 0.81 to 0.66 s. The whole import went only from 11.5 to 10.4 s.
