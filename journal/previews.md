# A large change beside small ones

This is not in the product. It missed its aim on one table, does nothing for queries, and reaches into `Seal`, the feed and the wire. [The patch](../experiments/previews.patch) has it.

**Problem.** A change of 60 MiB is a delta of about 20 MB. Versions have one order, and [writers wait for routers](acknowledging.md), so with routers at 5 MB/s
every other change waited 5 s in 97b36fe6. One run of the build before this work had 9.7 s. The target was 1 s, with no promise loosened.

| Option | Others' longest wait | Verdict |
| --- | --- | --- |
| Never wait for routers | 0.8 to 1.0 s, in a prototype | The slow routers held their queries for 2.1 to 2.5 s. |
| A window of 512 KiB | 4.6 to 4.9 s, in a prototype | No gain, since one delta is atomic. |
| Compress the frame | 2 s for the link alone (computed) | Random names shrink by half at best. |
| Stage it in a hidden table, as an import is | Not built | A stage replaces a table. A change is any ops on any tables, so the log, the ledger and restores would all need a new state. |
| **Send the bytes ahead, outside the log** | Below | Nothing stored changes. |

## The design

The leader works a large change out before it queues it. It now also encodes that delta, and has routers fetch it as a *preview*. The commit is then the same as ever: judged on the
true head, in one version and one append. So a crash leaves all or none, and a preview that is never committed is only dropped.

The real delta differs from its preview in its heading, its facts, and wherever the change was worked out again. So both are cut into chunks by their content, and a member leaves
out of a frame the chunks that the router says it holds. The member needs no knowledge of the preview for that. The router rebuilds the very frame that it would have been sent,
so the checksum and digest that guard every frame guard this too. If a chunk is gone, the session ends, and the next brings the change whole.

The preview has a connection of its own. On the session, it would have queued in the router's socket ahead of small deltas and proofs.

## What each step gained

**I expected the link to be nearly all of it.** It was about three quarters. The leader, another member and the router each made the same table, one after another, while all writers waited.
`experiments/changes/run.sh` has the row: 60 changes a second, three members and seven followers on six cores, three of those at 5 MB/s. One or two runs each, at a load average of 30 to 110:

| Adding | Longest wait of a small change |
| --- | --- |
| Nothing: 97b36fe6 | 5.0 s |
| Previews of the bytes. The leader keeps the table that it made for the preview, and the ledger skips 0.2 s of look-ups for new names | 2.1 s |
| The leader sorts the segments, so that nobody else must | 1.7 to 1.8 s |
| Routers decode and apply the preview, and keep that table | 1.3 s |
| The other members do too | 1.0 to 1.1 s, in turns with 1.5 to 1.6 |

A table that was made ahead is used only if the table that it was made from is the very same, and the change's part for it has the same bytes. Followers then check its digest as ever.

Three runs each, in turns, on seeds that nothing was tuned on, at a load average of 120 to 350:

| The large change goes into | | 97b36fe6 | Now |
| --- | --- | --- | --- |
| A new table | A small change's longest wait, s | 5.3, 5.5, 8.8 | 3.3, 1.05, 1.18 |
| | The large one's own | 7.8, 8.2, 11.5 | 12.5, 6.8, 7.1 |
| A table that the small ones touch | A small change's longest wait | 6.1, 9.1, 9.7 | 3.1, 3.1, 3.3 |
| | The large one's own | 8.2, 11.9, 12.8 | 9.7, 9.9, 10.3 |

No sampled view lacked a change that was due. **In the run of 3.3 s, 152 of 11,094 views were held.** Everything in that run was slow, so I suspect a stall of the machine, but its logs were not kept.
Six more runs of its seed, at a load average of 300, held none, and had longest waits of 1.1, 1.1, 1.3, 1.4, 2.0 and 3.2 s. Another six, at 440 to 500, held none either: five had 1.05 to 1.2 s, and one 1.8.

## What is left

The roofline is a small change's own few milliseconds, since all else could be done ahead. The second that remains is, by the profile: 0.25 s in the builder, which encodes,
compares and hashes the delta; 0.2 s to compress it into etcd; 0.1 s in the roster; and 0.3 s to read it back, cut it and join it. Storing the chunks in etcd beforehand would take out the next largest part, but changes the log's format.

**A table that small changes also touch misses the target.** Its bytes and its decoding are still done ahead, but each node makes the table again. Replaying the small changes on the table that was made ahead would mend that, and is not built.

## What it costs

- The large change is committed later, by the time that its preview takes: about 3 s here. Its acknowledgement comes about as soon as before. But a guard such as `if_version` has longer in which to fail.
- The Go client gave up an attempt after 3 s, which now fell within the preview, and began again. It now allows 1 s more for each MB.
- All routers fetch from the leader, where three members shared the sending. The preview is half the size, so the leader sends half as much again.
- A router keeps the preview's bytes for 40 s.
- A router that is slower than 1 MB/s delays the commit by the leader's patience, and then delays writers as before.

## What a second model's tests found

**A writer with a short timeout could never commit.** Each attempt began its own preview, and hanging up ended it. The first remedy was advice to allow 30 s, which broke programs that had worked.
Here a writer sends 40,000 segments (10 MB) with one id and a timeout of 5 s, beside a follower at 1 MB/s. One run each, on real processes:

| Build | Acknowledged |
| --- | --- |
| 97b36fe6 | At the third attempt, after 12.2 s |
| A preview for each attempt | Not in 12 attempts |
| **One preview for each change, which outlives the attempt** | At the second, after 6.5 s |

To commit after the hang-up would have been less code, but the manual says that hanging up abandons a change. The retry must also keep its segment ids, or no chunk would match.
Until now only a change that had ordered loads kept them. A preview that outlives its attempt is outside every writer's budget, so those under way are limited to the 64 MiB that a follower keeps.

**The leader's check of a table made ahead left out segments' bounds.** Nothing amends those after a preview today. If anything had, followers would have met a wrong digest.

These held, with every node ending on one digest, no change late and no sampled view held: the leader killed or paused during a preview, a link reset or slowed during one, a rival that got the previewed change refused,
routers with `--tables`, and members and routers of 97b36fe6 beside new ones. Eight changes of 15 MB at once peaked at 980 MB in a member and 350 MB in a router.
