# Separate machines

## The problem

On one machine a cut is a gate inside the process, a kill keeps the page cache, and all nodes share a date. So
partitions, lost unsynced writes and clock jumps had only been imitated.

## The run

Twenty virtual machines: 3 members, 4 routers, 12 with two stubs each, and one for `lab run`, at 1,500 queries and 60
changes a second for 275 s. The faults came from outside and were described to `lab check --outside-faults`.

| Fault | What clients saw |
| --- | --- |
| Each member partitioned away for 7 s, then three one-way partitions between members | No miss |
| Routers cut off from the store for 14 s, once one-way, once while their date jumped back an hour | No miss; stale from 10 s until healed |
| Dates jumped by an hour, either way, on members, routers and servers | Nothing |
| Power lost on all members; on one member; on one server machine | No miss |
| One server machine's replies dropped for 7 s | No miss |
| Power lost on a router | 170 queries to it missed |
| Power lost on every server for 2 s | Misses for 3 s, and **7 refusals for overload that nothing explained** |
| Power lost on every router and member | Refusals until the store was back, then right answers |

All 16,742 changes were acknowledged and kept, no answer was wrong, and the longest lag was 705 ms.

## What it found

A router serving only 375 queries a second saturated itself while all its servers were down. We had made successful
queries cheap and never looked at failing ones: each dialled, planned again and restarted. Hundreds of random faults on
one machine had missed it, because they rarely take every replica at once.

The checker could have excused a refusal so near a fault. We left it strict and fixed the router: dials back off, a
query restarts only if the newer version could help, and planning again allocates nothing (1f90ba4, a241270).
`TestLosingEveryServerDoesNotOverloadTheRouter` holds that.

The same schedule and seed, run again at 8e513ef, had no violation. Without its list of faults, that history has 49,280,
so the check can fail.

## The tunnels are the floor

We meant to find each size's capacity at a p99 of 10 ms. But four routers at 2,000 queries a second each had a p99 of
327 ms while their processes used 0.3 cores each, and our first guess was a stall in the router. The bare echo had 126 ms
there. Under it, a router's machine spent 0.4 cores on its tunnel and lost up to 0.3 more to its host. So the series
holds the load on each router fixed, and reports the echo beside it. At the larger sizes the router beats the echo,
probably because its queries [share writes](write-queue.md) and the echo's do not, and the tunnels charge by the packet.

Scripted runs also found a fault in the lab. A shard that had finished came back for the next run while shard 0 was
still collecting, joined the old run and overwrote its own history there. Shard 0 now turns latecomers away.

## A machine for each node

The first fault run of the whole fleet had 2 violations in 3.4 million queries: two requests met a closed connection.
They came a second after the leader lost power, which was a coincidence. They also came 30 s after the load had opened
its connections. `net/http` starts its clock for the first request when it accepts, so a connection opened ahead of need
was closed after 30 s, though the manual promised 5 minutes. Runs on one machine had never had a burst reach for a spare
connection in just that instant.

| Option | |
| --- | --- |
| Let the load retry on a closed connection | It would hide the loss from us and from no real client. |
| Allow 5 minutes for the first request's header | It breaks the stated 30 s for a request that has begun. |
| **Give `net/http` a connection only once it has spoken** (b66ecbf) | Both limits hold, under TLS too. |

That fixed routers only. Members and stubs have it since c5c7c92.

### One router that came back late

The same run with that fix failed no query, but had 22,515 violations, all on one of the four routers that had been cut
off. The cut was healed just as the whole store lost power. When the store was back, 39 routers were fresh within a
second of each other, and this one 23 s later, after the load had ended. Its answers were right for their version and marked stale.

**The cause is not proven.** Either its network healed late, or the router failed to use it.

- For the network: at this size a heal takes up to half a minute to reach every machine. None of the four had
  reconnected when the heal was reported done, and this router's machine had no CPU to spare.
- For the router: nothing recorded whether its machine could reach the members. Its log gave the reason for going stale
  once, and nothing after.

We then cut off 16 routers under the same load and took the store's power again, this time with a probe of each member
from each router's machine. All 16 were fresh within about a second of their probes succeeding, both times, and there
was no violation. That did not clear the earlier run. The feed now logs its reason every 10 s while it is stale.

We had thought that nothing could block all three sessions at once. But they share a link, and a second reading found
a livelock there that fits. A backlog travels as one frame, and only each 128 KiB of it counted as a sign of life. On a
slow link the follower left each member after 300 ms, until all three were sending the backlog. Then it hung up on each
as silent after 2 s, threw away what had come, and began again. A small probe would not show that.

| Catching up 3,600 versions (296 kB) at | Before | Every 4 KiB counts as progress | **Any bytes keep the session, 128 KiB count as progress** |
| --- | --- | --- | --- |
| 200 kB/s | 3.3 s | 1.5 s | 3.6 s |
| 160 kB/s | 22.7 s, and over 30 s | 1.9 s | 4.7 s |
| 50 to 130 kB/s | no version in 30 s | 2.3 to 6.1 s | 6.2 to 17 s |

The middle design is faster here, but it would keep a follower on one member that trickles while another could deliver at
once, and that breaks the 2 s. So we took the last. `TestABacklogCrossesALinkTooSlowToCarryItInOneGo` holds it.
Our first try (b536dae) also counted a trickling member as live. A follower then went back and forth between two slow
members for 15 s, and one slow member could keep it from fetching a checkpoint. So bytes only put off the hang-up, and
members are tried in turn. The link's speed in the failed run was not recorded, so this is a likely cause and not a proven one.

### Two more ways to stay stale

That test waited for the versions, not for freshness, on a link with no delay. We added delay and 60 changes a second,
and timed from the heal to an age under 2 s. It found two more faults, each of which fits the late router.

- **A round trip over 1 s opened no session.** Connecting and the reply shared one limit of 2 s, and each attempt closed
  the connection that it had just made. A session that was already open survived such a link, so it took a restart of the
  store to show. The reply now has 2 s of its own.
- **Copies of the backlog starved the proofs.** Each 128 KiB made a member look live, so the follower subscribed to it
  again, and it queued the whole backlog once more. A member is now passed over until its frame has ended.

| Link, round trip | Versions behind | Before, three runs | After |
| --- | --- | --- | --- |
| 10 MB/s, 0.9 s | 1,800 | 3.7 to 3.9 s | 3.7 to 3.8 s |
| 10 MB/s, 1.1 s | 1,800 | no session in 28 s | 4.5 to 4.7 s |
| 400 kB/s, 0.1 s | 9,000 | not in 28 s | 5.4 to 5.8 s |
| 200 kB/s, 0.1 s | 3,600 | 9.2 to 15.6 s | 4.3 s |
| 100 kB/s, 0.1 s | 3,600 | not in 28 s | 9.3 to 9.4 s |
| 50 kB/s, 0.1 s | 1,800 | 17 s to over 28 s | 9.8 to 10.1 s |

The link was imitated in one process, with socket buffers that take a whole backlog. We also tried passing over a member
until it proves a later question (b6c345f). In one run that saved up to a third of the bytes and no time, so it went.
Catching up still takes four round trips, and on a narrow link three copies of the backlog.

### The run again

With those fixes (d5f0e89) we repeated the failed run with its seeds and schedule, and probed every member from every
router's machine. Faults land up to 24 s late at this size, and this time the heal came 4 s before the store lost power.
So we added a harder run: 12 routers cut off for 35 s and healed while the store was down, to return 1,700 versions behind.

| | Queries, all complete | The last router was fresh, after its probe first found a member serving | Violations |
| --- | --- | --- | --- |
| The repeat | 3.4 million | 0.8 s | 0 |
| The harder run | 3.0 million | 1.2 s | 0 |

No router lagged its peers. The links were never slow this time (probes: 5 ms at the median, 454 at most), so the runs
do not show which fix mattered, or that any did.

**Those zeros lean on doubt.** The checker was told of each fault by the times of the calls that caused it, and those calls
took up to 24 s. The probes gave the true times. Checked again with those, the two histories had 79,796 and 101,800
stale answers that nothing excused: the members took 12.5 s from starting to serving, and the lab allows 10. Counting
the store as down until it served, both had none. So the routers had kept their promises, and
[the store was slow to return](store-restart.md). Earlier runs had shown 9 s, which we had put down to small machines.
