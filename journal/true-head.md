# Judging reverts and imports against the true head

**Problem.** A revert or an import is worked out on one member's head, and commits seconds later, once servers have
loaded. Each way of missing what happened in between was reproduced on a cluster (`test/store/head_test.go`):

| Meanwhile | What happened |
| --- | --- |
| A writer set a quota or a server's state | The revert overwrote it. `if_version` knew only segments. |
| A server returned, so the store listed a replica online | The revert took that for a writer's change, kept the output of a `replace` and restored its inputs. |
| A writer dropped the table | The revert brought it back. |
| A writer dropped or refreshed a segment | An import put it back, or pruned the new one. It checked nothing. |
| Nothing | Both always sent `force`, to pass the check on shrinking, and so passed every other check too. |

The cause was two judges. The revert had its own idea of "changed since", and the sequencer had another.

## One account, read twice

Package `premise` says what a version changed, as subjects: a segment, one setting, a server, a dropped table. A job reads
that account up to its member's head and leaves those subjects out. It sends the rest with that head as `if_version` and
with its own name. The sequencer reads the same account from there to the true head. If it refuses, the job catches up and
works its ops out again, so whatever overtook it ends up kept and named.

Making the revert itself in the sequencer's queue was considered and not built. It could not be overtaken, but it would hold
up every writer for as long as a large revert takes to work out. The price of not doing so is that a revert gives up after being
overtaken 20 times, [not counting those that leave it less to do](bugs/revert-gives-up-while-it-makes-progress.md). Going round again is cheap: restored segments have their old ids, so the first round's loads count.

| Who | Gives way to |
| --- | --- |
| A plain change with `if_version` | Any version that changed one of its segments, the store's own too, as released. Now also a writer's change to its servers and settings. |
| A revert | Other writers only |
| An import | Other writers, and only if they add, drop or replace the segment. Were it to give way to moves, a balancer beside it would make it leave old data in place. |

## Half a replace

The log holds effects, not ops, and 00c2b0e's logs must stay revertible. So any version that both takes data from a table
and gives it some ties those segments together, and ties are followed through the run. That ties more than was meant when a
writer batches unrelated adds and drops, which costs a `force`. The opposite mistake counts rows twice.

One case was not in the report. If a later compaction has consumed the output, the output needs no op at all, and the old code
restored the inputs beside their successor. So a segment that needs nothing can still block its group.

A tied group goes back as a `replace` op, because the rule on last copies can follow rows from one name to another only there.

## "Ahead of the head"

A follower can serve a version before the leader's own history has it: the leader publishes only when its append returns.
The guard compared `if_version` with that history. It now compares with the end of the group being built.

## A drain's two readings

A drain waited for routers and then listed them, and a router that reconnected in between was in neither list. The reply now
comes from one listing alone, which is taken again until every router in it either has the version or can be named.
