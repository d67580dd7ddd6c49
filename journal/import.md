# Importing a placement

**Problem.** Bring in 2.2 million segments within about a minute, and 20 million at all, with servers
confirming each replica. A bad line must change nothing, other writers must go on, and a member has 2 GiB.

## Many ordinary changes, after one pass that checks everything

One version for the whole file would be atomic. At 20 million segments it would also be a delta of 1.3 GB
that every member and router holds beside its snapshot, so it was not built.

The member that receives the file checks it against one snapshot, and spools the lines that differ to an
unlinked, compressed file. Then it sends them to itself as changes of 1 MiB, four at a time. So an import
has no commit path of its own. It gets confirmation, ids, the wait for routers and the recovery from a lost
leader that any change gets, and so do revert and drain. The price is parsing each new line twice.

Duplicates and pruning need the set of names in the file. It is 104 bits of hash and a line number each,
16 bytes, sorted: 320 MB for 20 million, and freed before the first commit. They have since [moved to disk](member-memory.md).

The one refusal that could stop an import halfway is a new segment with no running server, so the check
looks for that too.

## It was quadratic

The first run of 2.2 million took 56 s, slowing from 44,000 to 8,000 segments a second through the largest
table. The leader was only 57% busy. The guess was the name index, whose rows are in hash order, so that
each batch rewrites most of its leaves. That is real, but was 8% of the leader's profile.

A follower's profile was 85% building that index from nothing. An index is carried to the next version
only if it has been read, and followers read it only after applying each delta. The leader was waiting for
its quorum. The same fault made the first changes after an import take 5 to 10 s. Reading it before each
delta (774dfe3) took the commit from 49 to 33 s on a busier machine, at a level rate.

Then three things, in ccc5823 and e53be8f:

- Parsing and comparing run on up to eight cores, in order.
- A change is no longer worked out a second time in the queue unless something has touched it: see
  [sequencing](sequencing.md).
- Large slices are sized once. Growing them made copies that the collector cannot interrupt; a tenth of the
  leader's CPU in a 600,000-segment change was spent waiting to.

`BenchmarkPaths` in `test/store`, with 24 stubs confirming three replicas of everything. Seconds, one run
each, on 32 shared cores:

| | 220,000 | 2.2 million | 2.2 million, before those three |
| --- | --- | --- | --- |
| Load average | 30 | 25 to 45 | 60 to 90 |
| Import | 2.5 | 24.1 | 53.6 |
| The same file again, with prune | 0.53 | 7.4 | 13.9 |
| Export | 0.15 | 1.7 | 2.3 |
| Half of the import's log | 0.11 | 1.0 | 0.9 |
| One change of 25,000, or 200,000, new segments | 0.35 | 3.2 | 5.2 |
| The longest small change beside it | 0.16 | 1.5 | 2.5 |
| Dropping that table; reverting the drop | 0.07; 0.50 | 0.39; 3.7 | 0.60; 5.7 |
| Restart of one member; of all, to a first change | 0.9; 1.1 | 3.3; 3.7 | 3.9; 4.9 |

The last column ran on a busier machine, so it overstates the gain. Every path is about linear. What is
left is that a large change holds up small ones while it is sealed, written and applied, because versions
have one order. An import's changes are kept to 1 MiB for that reason.

## Memory

Twenty million segments on external servers took 360 s at a load average of 85 to 120, of which 36 s was
the check. There was no election. Afterwards a follower's live heap was 1,432 MB:

| Part | MB |
| --- | --- |
| Snapshot and name indexes | 965 |
| The log (its limit has since gone from 256 to 160 MiB) | 257 |
| Raft's last entries | 189 |

Go's default would let that double. At 2.2 million the leader had reached 1,767 MB resident after one large
change. The heap is nearly all pointer-free, so marking it is cheap: a member now collects after 160 MB of
garbage or a tenth of the heap, whichever is more (8ea9083), and the collector is 2% of its CPU at 6,000
changes a second. With that, 20 million took 1,631 to 1,681 MiB of anonymous memory under those changes.
Another 820 MiB of etcd's database was mapped. The kernel can drop those pages, but they count as resident,
so by that measure **2.4 GiB misses the 2 GiB target**.

Later work on [speed](names-off-the-path.md) and on [memory](member-memory.md) has entries of its own.
