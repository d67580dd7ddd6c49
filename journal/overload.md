# An overloaded store

## The problem

[The whole fleet](five-times-the-fleet.md) ran on 110 machines, with 3,000 servers, 20 million segments and members of eight cores. It was offered 1,000 changes a second of 20 ops each, and took 120.
46,768 were never acknowledged. Most of those name `/v1/status`, since that is a change's first request, and by their turn the run's time was up.

`experiments/fleet/burst.json` shows the same on one machine, with a million segments. There the store nearly kept up for half a minute, which is the grace period, and then stopped.
A minute after the writer had given up, its members still took the lead from each other, and committed nothing else. Earlier bursts here had been too short to show that.

```sh
GOMAXPROCS=8 tidemark lab fleet local experiments/fleet/burst.json /dev/shm/trial burst
```

## Causes

| Cause | Evidence | Now |
| --- | --- | --- |
| A member collected after each 160 MiB of garbage, on the ground that its heap has few pointers. The ledger, 3,000 links and each waiting request have many. So a change cost more, the more there were. | `GOGC` was 11. Marking took 42% of the leader in the burst, over half of it from goroutines that had other work, and 24% when calm. | The allowance is twice what the collector scans, from 160 MiB up to the live heap. |
| The sequencer stood in one line for the roster's lock with every link and every new change, several times for each version. | 2,270 goroutines were in that line, with the builder and the writer. The builder ran for 5% of the time. | Links and changes share one place. One goroutine takes their turns in batches. |
| Every change that was admitted ordered its loads at once, ahead of the confirmations that would finish others. | 2,050 of those goroutines were new changes. | A small change waits at a door while 256 others wait for the builder. |
| A link's reader weighed each question about unloads, with new scales. Beats and confirmations waited behind it, and each server weighed the same successors again. | A tenth of the calm leader. A 20-op change gives each copy 20 successors. | One goroutine answers all that wait, with one set of scales. |
| The Go client tried a busy store again after 5 ms, and at least four times a second. Each body was read into a growing buffer, and copied twice. | Bodies were 38% of the leader's garbage. | It waits from 0.25 s up to 2 s, less up to half at random. A small body is read once. |
| The status page's count went over every server for each table. | 0.08 to 0.16 of a core | Once for each requirement |

These fed each other. A leader that is this busy needs 300 ms to reach a quorum, so [another takes the lead](slow-leader.md). Loads in flight make most servers' digests differ, so the new leader compares them all,
while every writer sends again. That happened twice in the burst's first half minute. The profile is of such a new leader.

## Gains

Each row is one run of that scene, on a host whose load average was 90 to 380. So only large differences count, and we did not measure the fixes one by one.

| Build | Changes a second, of 1,000 | Changes of leader |
| --- | --- | --- |
| Before | About 800 for half a minute, 80 for the next 110 s, and then none | 6 |
| The first four fixes, but with a second lock as the shared place. It ran beside the first row's members. | About 300 from the start | None in 70 s |
| All of them | 700 to 800 for 10 s, and then **350 to 480** for 105 s. 5,100 of 70,000 were still waiting when time was up. | None |
| Those, and the sequencer always next at the lock. Not kept. | About 400, in a sample after 80 s. Confirmations then took a second. | None by then |

**The second lock lost, as it had before.** We think that Go hands a starved lock over with the rest of the time slice, so each goroutine lost its core just as it had taken the roster's lock.

## The end of a long lease

[Five tries](named-versions.md#the-end-of-a-long-lease) had failed. There were two causes, and each hid the other's fix. One was the weighing on the link, as above.
The other was in the revision: for each entry that went, it merged the same 500 successors into the same list, and sorted that again. A list now takes in each later one once.

| | Before | After |
| --- | --- | --- |
| `BenchmarkTheEndOfALongLease`, with 10,000 copies | 17.7 s, of which it ran for 7.4 | 0.49 s |
| With 40,000 | Not run | 4.2 s |
| On real processes, copies unloaded of 200,000 | 98,304 in 50 s | All in 12 s |
| Small writes in those 50 s | All refused | None of 239 refused; 6 ms at the median, 109 at worst |

Each is one run, at a load average near 200. The last two figures from before are the earlier entry's: our own run of that build was refused a write before it could end the lease.
A round still follows every successor, and each range reads its table. So its time grows faster than the lease, but only unloads wait for it.

An answer may now rest on an older snapshot than before. So any change to a replica's listing withdraws its question, and a server's coming or going ends the round's verdicts. The roster's tests fail without either.

**A tester found a third case: a lease that begins during a round.** A server looks its replicas up in its storage before it asks, so a question can arrive after its replica has moved back and away again. That listing can then be leased.
If the round outlasted the new grace period, the server unloaded a leased copy. We saw that only with an answer held back in `late_answer_test.go`. Now a lease that keeps more than the round knew of also ends its verdicts. A renewal does not.

## What is left

- **The burst is still missed here, and the store keeps only about half of its peak rate.** The leader used 4.6 of its 8 cores, and the builder a third of one with its line full. We think that the roster's lock is still the limit,
  since to let the sequencer go first only moved the wait to the links. A lock for each server is the next thing to try. Attempts that time out after their loads were ordered also waste perhaps a quarter of those.
- **A calm change took 77 ms** on separate machines. By the leader's means, servers took 23 ms to confirm, an append 16 and applying it 2.5, and a change also waits for the append before its own. Those means take in the import. We did not measure the rest, or what these fixes gain there.
- **It took 513 ms while routers restarted.** Writers wait 0.5 s for a router whose session has closed, since it may be dialling again, and five stopped each second. That is by reading. A router that has stopped answering could say so first. It bears on the third promise, and was not tried.
- A revision still reads the whole ledger, and then rests four times as long. Under a burst without end, entries may come faster than they go. [They did](long-chains.md).
- An election under load still has most servers compared, and a leader that is only busy can still lose the lead.
- Members use more memory under load. We did not measure one of 20 million segments again, and it was already at its target of 2 GiB.
- **A member of 2.2 million segments passed the manual's 2 GiB.** A tester ran one member, a router and six stubs on four shared cores, with 300 writers that each sent 20 puts at a time for 60 s. Its resident memory peaked at 2.22 GiB, for 19,379 changes.
  With only the earlier pace put back, that was 1.48 GiB for 17,646. With the new pace and `GOMEMLIMIT=1536MiB`, it was 1.60 for 17,662. Each is one run, and the live heap was still growing. A member does not read its container's limit.
  So the garbage allowed is now capped at 384 MiB, against the earlier 160. Every figure above is from before that cap.

## The burst with the machine to itself

`experiments/fleet/burst.json` has 3,000 servers and a million segments on one machine. These runs had no builds beside them, and every change of the five that ended was acknowledged.

| Garbage allowed | Changes a second, of 1,000 | Their p99, s | A member's peak, MiB |
| --- | --- | --- | --- |
| With no cap | 1,001; 997; a third run timed out on a starved host | Not kept | 3,267; 3,137 |
| At most 384 MiB | 882; 999; 998 | 8.8; 0.8; 1.2 | 2,887; 2,342; 2,512 |

With the cap, the calm p99 was 17 to 21 ms. So much of the miss above was the busy machine. The cap saves about a fifth of the memory, and one run of three fell behind with it. Neither row was repeated on separate machines.

[Separate machines](burst.md) later showed what the leader waits for.
