# Pacing the feed: batches of deltas, and bulk work on one core

## Batches

At 6,000 changes a second the feed may take a tenth of a router's core, and with 1,000 followers one core
of a member. At 60 a second a change should reach the last of 40 routers in 50 ms. A fixed interval
would serve one of those and not the other. So a member sends at once and then rests: 100 µs for each
subscriber, or 8 µs for each version a second, whichever is longer, and at most 50 ms. Followers that keep
up share a cursor, so a batch is encoded once. The rest for subscribers has since been doubled and then [cut to 75 µs](acknowledging.md#at-6000-changes-a-second), large batches [packed](excerpts.md), and
the 50 ms [cut to 15](acknowledging.md#a-router-is-slow).

One router on one core, 200,000 segments, 6,000 adds, moves and drops a second, one run each at a load
average near 50. The router's figure includes the checker's probes. The loser is
`experiments/batching/unbatched.patch`.

| | Router's core | All three members | Lag, p99 |
| --- | --- | --- | --- |
| Every commit sent at once | 19% | 6.5 cores | 13 ms |
| Batched | 12% | 5.1 cores | 59 ms |

Four earlier runs at a load average of 80 showed no clear difference, because the store fell seconds
behind the offered rate and its commits were batches already.

On shared cores the tenth of a core was missed. At 2.2 million segments a router used 16.7% of its core at 6,000 changes
a second and 4.8% at one, so the feed costs about 12%; lag was 60 ms at p99. An earlier profile put 7.3 points
in `placement`'s `Apply`, mostly rebuilding one leaf for each change, 1 in decoding, and 1.4 in saving
checkpoints, which we then spaced twice as far apart. `Apply` takes a batch one delta at a time; letting the
deltas share copied branches is untried.

That was partly the probes and partly the sharing. `BenchmarkManyWriters` now has a third router that is asked nothing. Over
10 minutes, with 12 cores for the cluster, it used **8.0% of a core**, checkpoints included, and the probed ones at most 9.2%. Its
worst 10 s were 11%. The feed did not change; `Apply` had become cheaper.

With many followers in one process (`BenchmarkCrowd`, load average 10 to 18; they hold no table, and
check every delta):

| Followers | Changes a second | Lag to the last: p99, max | Cores a member, for everything | Quorum reads a second a member |
| --- | --- | --- | --- | --- |
| 1 | 60 | 0.1, 0.7 ms | 0.29 | 20 |
| 40 | 60 | 2.6, 29 ms | 0.35 | 20 |
| 300 | 60 | 6.2, 22 ms | 0.53 | 20 |
| 1,000 | 60 | 48, 61 ms | 0.87 | 20 |
| 1 | 6,000 | 48, 87 ms | 2.09 | 20 |
| 300 | 6,000 | 101, 143 ms | 1.81 | 20 |
| 1,000 | 6,000 offered, about 3,400 reached | 1,294, 1,427 ms | 1.16 | 20 |

In the last row the one process, which is also the writer, could not apply six million deltas a second.

The first run of 1,000 followers broke the 2 s promise, with a p99 of 3.5 s, on a machine at a load
average of 100. The profile showed the harness as much as the machine: every follower selected on one
shared context, so all of them queued on one channel's lock. With a context each, at a load of 66, it was 98 ms.

## Giving way on one core

Saving a checkpoint, sending one or applying a huge change takes tens to hundreds of milliseconds. With
one processor, Go looks at the network only when it has nothing to run, or every 10 ms.
`BenchmarkWaysToYield` in `internal/pace`, with 200 µs slices of work:

| Between slices | A socket waits, p99 | Time spent working |
| --- | --- | --- |
| Nothing | 24 ms | 98% |
| `runtime.Gosched` | 14 ms | 98% |
| Sleep 200 µs (our first version) | 0.2 ms | 14% |
| Wait for a byte on a pipe | 0.4 ms | 88% |

The shortest sleep lasts over a millisecond, so it made bulk work seven times slower. Waiting on a pipe
makes the runtime poll, and comes straight back. We then lengthened the slice to 500 µs, since deltas at
6,000 a second pay the same toll: 1.0 ms and 95%.

A router that is given one core runs its query loop on a thread of its own, so there the kernel shares the
core out. We timed small plans at 750 a second beside a 61 MB save every second or so, three runs each:

| Saves | p99 | p99.9 |
| --- | --- | --- |
| None, after the first | 2.2 to 3.8 ms | 4.8 to 6.2 ms |
| As shipped | 2.1 to 3.3 ms | 5.1 to 9.9 ms |
| With `sched_yield` as well | 1.7 to 3.4 ms | 4.4 to 7.2 ms |
| With a 1 ms sleep every 256 KiB | 1.5 to 2.6 ms | 4.7 to 6.7 ms |
| That, and a sync every 2 MiB | 3.6 to 5.1 ms | 6.8 to 19 ms |

We expected the last to win, by spreading out the final sync. It was the worst. The others differ by less
than the noise of that machine, so we kept the simplest.

Whole queries at 750 a second on that core had a p99 of 8.5 ms with a save every second or so, and 11.0 ms
with the default interval (load average 10 to 15). On a busier machine they had 17 to 21 ms against 10 ms.
So the 10 ms goal is met in one run of three, and the saves' share cannot be told from the noise.

## Long system calls

A larger checkpoint makes that share plain. With random names, 114 MB saved every two seconds took the p99 of those queries to 21 ms.
An execution trace (`/debug/pprof/trace`) showed two stalls in each save: the sync took 30 to 60 ms, and the rename over the old file 17 to 40. A goroutine in
a system call keeps its processor until the runtime's monitor has looked twice, and the monitor slows to a look every 10 ms. So a lone
core served nothing for up to 20 ms at a time.

Runs of 10 s on `random`, in turns (`experiments/querypath/saving.patch`, for 113a8dd):

| | p99 in ms, three runs; one more, traced | The sync keeps the processor | The rename does |
| --- | --- | --- | --- |
| As it was | 9.0, 8.9, 15; 6.2 | 10 to 17 ms | up to 7 ms, and 16 in another trace |
| Rest 50 ms first, so that the monitor wakes at its quickest (3872674) | 4.8, 5.2, 6.8; 7.8 | 3 to 20 | up to 20 |
| **Start writing each 512 KiB to the disk at once** | 4.5, 4.5, 6.4; 8.7 | 1 to 2 | 10 to 18 |
| Both | 3.8, 4.7, 6.3; 3.8 | about 1 | 3 to 11 |
| Writing at once, and freeing the old file's cache in steps (a4e67a0) | traced: 6.5, 6.2, 16, in turn with 13, 12, 12 as it was | 1 to 4 | 9 to 18 |

I chose the rest first, on its three good runs and because it is portable. The trace then showed the sync keeping the processor
as long as before, so that was not why they were good. With writing at once it may help, but I could not show how, and left it out. Unlike the
sync every 2 MiB above, writing at once waits for nothing. It needs Linux, and was not tried on a slow disk.

**The rename's stall remains.** Freeing the cache halved the call, but what is left is still over 10 ms; it is probably the release of the
file's blocks. Truncating the old file in steps would spread that, and would also destroy it under anyone who was copying it. A router with
a second core keeps a processor for each loop, so it should have no such stall; that was not traced.
