# Waiting less for the slowest router

**Problem.** On [220 machines](where-the-time-goes.md#the-second-table) a calm change took 182 ms, against a limit of 8. Of that, 85 were for the slowest of 90 routers, 67 to commit and 30 for three rounds among members.
The third promise had to stay as it is: a router may lack 4 KiB, and [no rule may rest on its speed](acknowledging.md#a-router-is-slow).

So a writer waits for the slowest router's lag, less the time in which the store makes 4 KiB. Only fewer bytes, or less lag, can help.

## What changed

| Change | Why |
| --- | --- |
| Members send deltas without their facts, and the 4 KiB count what is sent. | Followers keep no facts. A drop of one segment went from 213 bytes to 92, and the ledger's own versions from tens of kilobytes to about 20 bytes. The last release's followers read these deltas too. Its members send facts, so the leader counts those until the upgrade has finished. |
| A look at members' routers is repeated only if a word is older than the round trip to the furthest. | It was repeated past 2 ms. The leader's own word comes at once, so on a real network that was every change. A second look left that word just as old. |
| A starting router first applies what its source already has, for 0.5 s at most. | It was fit to serve with a proof of 2 s, and writers then waited for up to 2 s of the log. We found that by reading, and **did not measure its gain.** |

A router may now lack about 25 changes of one segment, where the cluster's could lack six. By arithmetic that takes 19 ms from the 85, besides the ledger's versions. **The limit of 8 ms is missed,** and so is a p99 of 100 ms wherever some router is that late.

## In simulated time

Three members and a follower, 2 ms apart, had a drop each millisecond. The follower's link stopped again and again, for 3 ms of running each time. These are mean waits for an acknowledgement, from one run before and four now.

| The link stops for | Before, ms | Now |
| --- | --- | --- |
| Never | 18.3 | 13.8 to 17.3 |
| 30 ms | 25.1 | 18.4 to 19.2 |

### The first count was too generous

We then narrowed the link while the slack was in use, and took the longest time from an acknowledgement until the follower had the change.

| Bytes a second | 3,000 | 4,000 | 5,000 | 6,000 | 8,000 | 12,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Before, s | 2.3 | 2.5 | 1.4 | 1.4 | 1.2 | 0.7 |
| Counting only deltas and hashes | 6.3 | 4.0 | 3.1 | 3.0 | 1.9 | 1.3 |
| **And a frame for each** | 3.4 | 2.8 | 1.9 | 2.0 | 1.5 | 0.9 |
| Before, on a link that joins queued writes as TCP does | 3.2 | 2.7 | 1.5 | 1.3 | | |
| **Now, on that link** | 2.2 | 1.5 | 1.5 | 0.9 | 0.7 | 0.5 |

The slack never counted frames, and twice the entries have twice as many. Each entry that has lost its facts is now charged for a frame of its own, so the slack is no longer on the wire than it was.
The first link gives each session a turn for each write, however short, so it is the number of frames that counts there, and the new build is still slower on it.

**Neither build meets 2 s when a link drops to 3 or 4 KB a second in the midst of a backlog.** The follower takes its source for slow and subscribes to a second, whose copy of the backlog takes half of the link or more.
Its lease then holds its queries, so no answer lacks the change. To stay with a source that trickles would mend that, and would lose the way round a member whose own link is slow.

### What queries saw

A second tester, a model, sampled the follower's view every 10 ms while 150 drops crossed the first link. These are the mean seconds for which queries were held, in 3 to 10 simulated runs each.

| Bytes a second | 1,000 | 2,000 | 3,000 | 4,000 | 5,000 | 6,000 | 8,000 | 12,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A drop each 1 ms: before | 17 | 17 | 16 | 8.3 | 6.0 | 2.7 | 2.0 | 0 |
| Now | **20** | 12 | 13 | 7.4 | 2.3 | 0.3 | 0 | 0 |
| A drop each 16 ms: before | 21 | 20 | 13 | 11 | 1.4 | 0.2 | 0 | 0 |
| Now | 21 | 15 | 3.3 | 0 | 0 | 0 | 0 | 0 |

So a change may come later than it did, but queries are held for less, since the whole backlog is shorter. The exception is a burst at 1,000 bytes a second. `TestALinkThatNarrowsToATrickleHoldsNoQuery` shows the holds.

No fresh answer lacked a change that was due. At 1,000 bytes a second **a stale one did,** for up to 0.3 s in 4 runs of 19 before, and 0.03 s in 2 of 20 now.
One packet takes 1.4 s there, and the follower [counted as cut off](bugs/a-trickle-passed-for-a-cut.md).

## Many followers

`experiments/changes/run.sh`, with everything on 16 cores of an idle machine. Three runs each in turn, without the change to a starting router. Its servers are external, so its deltas have few facts to lose.

| p99 to acknowledge, ms | Before | Now |
| --- | --- | --- |
| 6,000 changes a second, with 1,000 followers of another table | 277, 187, 164 | **162, 131, 159** |
| 10,000 a second | 247, 215, 879 | 419, 189, 157 |
| 1,000 a second, with 200 followers of every table | 35, 8.7, 11 | 9.3, 11, 10 |

So the leader holds 6,000 a second at a p99 of 250 ms, and 10,000 in two runs of three, as it nearly did before. Those 200 followers were all ready in 1.1 s, from 220,000 segments, and lagged by 25 ms at most with no violation.

## Not built

- **Sending deltas before they commit** would hide the append, about 13 ms. Followers would have to hold versions that may never be.
- **Counting compressed bytes** would give more changes to the slack. But the leader cannot know how another member will cut its batches.
- **Counting what a router's kernel has received** shows nothing behind a proxy, and those routers were short of CPU and not of bandwidth.
- **The notice** after a wait for a router [cannot go](feed-waits.md#what-a-second-tester-found). The other two rounds pass while that router is awaited.
