# What a leader waits for in a burst

**Problem.** On [151 machines](where-the-time-goes.md) the leader took 350 of 1,000 changes a second, of 20 ops each, with cores to spare.
The target is that every change of a minute's burst is acknowledged, and that its backlog is gone 10 s later.

**The question for separate machines:** what does that leader wait for? One busy machine cannot say, since there every step waits for a core.

## Method

`experiments/fleet/burst.json` with two million segments, five members, six routers and a burst of 60 s, on 22 virtual machines. Members had eight cores, and 12 machines had 250 stubs each.
The leader gave CPU, block and mutex profiles of 8 s, *early* (from about 6 s into the burst) and *late* (from about 38 s, when grace periods are ending).

Each row is one run, and has the fixes of the rows above. A rate is the versions in a window of 8 to 10 s, whose length we know only roughly.
The leader's host stole a different share in each run, so **no row shows what its fixes gain alone**. The profiles are the better evidence.

| Build | Stolen, % | Changes a second, early; late | A change's mean in the leader, s | What the leader waited for |
| --- | --- | --- | --- | --- |
| Before, with the stubs on disks | 19; 5 | About 350; 400 | 2.6; 2.2 | Confirmations, for 2 s. On average 300 to 500 links' readers waited for a turn. |
| Before, with the stubs in memory, as in all rows below | 12; 6 | About 700; 450 | 1.2; 1.5 | The builder. It ran for 4.0 s of 8, and waited 1.4 s for the roster's lock. |
| Outcomes, gathered loads, shared turns and shared readings | 6; 5 | About 950; 550 | 0.30; 1.7 | Late, the collector: 35% of the CPU, over half of it from goroutines that had other work |
| Facts in a B-tree, and deltas made ahead | 16; 14 | About 850; 700 | 1.0; 1.5 | The append. Groups were full at 48 versions, and the builder was idle half the time. |
| Groups of 1 MiB | 0; 2 | 1,000; 1,000 | 0.15; 0.18 | Nothing: the burst's median was 238 ms, and its p99 430. All 78,191 changes were acknowledged. |
| The same, with eight million segments and another seed | 1; 2 | 994 over the burst | | Its median was 252 ms, and its p99 544. All 79,514 were acknowledged. |
| With the rule for a takeover below, and a third seed. The store had been without power until 6 s before. | 11 for members, when calm | 1,003 over the burst | | Its median was 405 ms, and its p99 2.4 s; 6.9 s in the worst second. The backlog was gone 1 s after it. All 105,002 were acknowledged. |

None of the last three had a violation. The one of eight million was meant to lose its leader first, but did not, since its other machines began late.

## Causes

There were four limits, one behind another.

| Cause | Now |
| --- | --- |
| Each order to load had a write, and each confirmation a turn at the roster's lock. A change names about 50 servers, and waits for the slowest. | Past 4,000 a second, orders wait up to 0.2 s to share a write. A server loads those that came together in one batch, if its storage takes batches. Confirmations that came together share a turn. |
| The one builder took the roster's lock at least twice for each change, behind the links' turns. | A ticket keeps its *outcome* as its last load is confirmed. That stands until anything may have taken a confirmation back, on any server, and then the builder takes the lock as before. A small change makes its delta on that before it queues. |
| The ledger grows by 16,000 entries a second, and the radix tree took about eight objects for each. Also, each guarded change decoded every recent version again: a quarter of the garbage in the first run. | A B-tree, with one object for each fact. Guards share what they read of any version of 1 KiB or more. |
| A group closed at 256 KiB. One of over 128 KiB is staged, in three rounds of consensus. So a leader that fell behind had slower appends, and no larger ones. | Small changes may fill 1 MiB. |

## Wrong guesses

- **A lock for each server** was the next thing to try in two earlier entries. It was not needed. A turn's wait was tens of milliseconds, and what mattered was that the builder stood in that line.
- **The ledger's revision** was not the cost once grace periods end. Marking the ledger was.
- **The first run also measured the lab.** 250 stubs synced one disk, which was busy for most of the burst. No later build was run on those disks.

## A leader that is taking over

After an outage, two leaders in a row were replaced 1.4 and 3.1 s after they began to sequence. Each was busy with 3,000 new sessions, and its successor had the same work.
That cost 5 of the 18 s; loading the log took 10. A leader now says that it is taking over until it has verified every server with a link, for 10 s at most. The others then wait 4 s, and not one.
The price is that a leader which is sick from its start stays up to 3 s longer. One that does not answer at all gets no more time.
In the last run above, one leader sequenced from 3 s after the members started, and had cleared 21 s of backlog 6 s later. We do not know whether it would have stayed without this rule.

## What is left

- A wide change in a burst waits about 0.17 s for its confirmations, nearly all of it to share writes.
- The leader used about 4 of its 8 cores late in the burst, and its builder 0.4. Answering requests to unload took 0.6, on one goroutine, for 36,000 a second.
- A copy that no version recorded still has every segment weighed, with a hold of the lock for each. That took 0.9 s of 8 in the first run.
- There is little to spare on hosts that steal. In the last run the backlog grew to about 2 s once grace periods were ending. Twenty million segments were not tried.

## Twenty million segments

On 220 machines, at c1d96494, the burst ran at 592 changes a second. The leader gave two profiles of 10 s, in each of which it made about 8,000 versions with 4.3 to 4.6 of its 8 cores.
**The roster's lock was held for about 6.7 s of the 10, and the builder ran for 5.** One goroutine dump had 1,370 goroutines waiting for a turn, and the builder idle. The other had the builder's line full.

| Cost | Seconds in 10 | Now | That change alone, in a benchmark |
| --- | --- | --- | --- |
| Under the lock, each replica's order looked up its server's run and its segment's entries. That goes on after a restart or an election, until a revision shows that it need not. | 1.3 to 1.5 | A session remembers its run, and orders on one version share what they read. | Ordering 60 replicas: 1.2 to 1.4 ms, then 0.3 to 0.7; 2,229 allocations, then 828 |
| Each tick read every waiter twice under the lock, so a backlog slowed its own clearing. | 0.6 | It reads only those of a server that is quiet, or has a growing or picked load. | A tick with 1,000 changes waiting: 95 to 207 ms, then 0.3 to 0.5. On the real leader it had been about 16 ms. |
| A change waited for one more turn, to release its ticket, before it could be acknowledged. 590 stood there in one dump. | | If its orders were gathered, it does not wait. | Not measured |
| The builder made each entry's key with `fmt` and its value by reflection. | 0.3 | Both are appended by hand, to the same bytes. | 2.4 to 4.6 µs, then 0.6 to 0.7; 9 allocations, then 2 |
| The collector ran every 1 to 2 s, with 28 GiB of the machine unused. | 6 to 8, over all cores | A member that makes garbage fast aims at 5 s between collections, within a twelfth of its memory. | Not measured. By the rule, that leader would collect less than half as often. |

The first two are from `BenchmarkBurst` in the roster. Each range is of three runs in turn, on a machine so busy that only the allocations are exact.

**The burst is not shown to keep up.** One machine could not say: its leader got under three cores, and took 647 changes a second at one million segments, with no violation.
By the profiles, the lock should now be held for about 5 s in 10.

What those profiles show that is unchanged:

- Applying a version takes 0.2 ms of the lock, and comes between one append and the next.
- Writers give an attempt up after 3 s. Once the backlog nears that, a quarter of the attempts that the leader works on are abandoned or are repeats.
- The lead changed three times, because the busy leader was slow to answer the others.
- A checkpoint took 15% of the leader's CPU while it ran. Half of that is system calls, since it is written to a scratch file and then copied.
- One request to unload a copy with no entry has every segment weighed, for 1.2 s.

### A second reading of those changes

A model that had not written them read each for a loss, a wrong listing, a leak or a race.

**It found one race.** A ticket that was released without waiting emptied its list of waiters outside the lock. If its change had given up before a server answered, a tick or a broken link could read that list at the same moment.
The race detector showed it. A torn read would have ended the leader, though none was seen. Now only a ticket that is done skips the wait, since the roster no longer reads its list.
No test had seen it because orders are gathered only past 4,000 a second, which neither the simulation nor a small lab run reaches. A test of the roster now gathers every order under random faults.

| Change | Checked by | Found |
| --- | --- | --- |
| Orders share a reading of the ledger | Reading, and deleting each line that discards it | It is right, but no test failed without those lines. One does now. |
| A session remembers its run | Reading | Only a retirement erases a run, and that ends the session. |
| A tick passes over waiters | After each random fault, checking every waiter again | None had been missed, and no pin or waiter was left. No test needs the tick to wake a growing load; its server's next report does that too. |
| Entries are written by hand | 131,560 fuzzed entries against the old code | The same keys and values |
| The collector's pace | Deleting each term | No test held a small member to its twelfth. One does now. |
| Guards share their reading of small versions | Reading, and deleting each part of its key | The key has the version's hash, so a version that failed to commit misleads nobody. No test kept a writer's reading apart from a job's. One does now. |
| Every member has the balancer's allowance | Reading only | It only adds replicas, which are listed online once confirmed. A new leader may spend again what the old one spent since the balancer's last word. |
