# Reloading an empty server

**Problem.** A wiped server takes too long over 12,000 small replicas, so
`lab bench --scale 0.02 --routers 4 --rate 300 --changes 300 --faults 30 --duration 60s --seed 7` fails. The checker gives a server 5 s to recover, and then excuses no missing segment that it lists.

## The first trial

Two changes were built, and the run did not pass with them.

- **Sole replicas first.** Four times a second, the sequencer seeks the repairs whose segment no other server has online, and orders them again with more urgency. Sorting once is not enough, since other servers stop meanwhile.
- **Larger batches in the sidecar.** The slow servers were sidecars that had lost their folder, so each replica needed a spare copy and four listings. The sidecar counted those waits as the engine's time,
  which shrinks its batches just when they should be large. The trial timed the engine alone, and let a batch grow to 256.

**The host was busy** with other work, on 32 cores. No answer was wrong in any run.

| Build | Load average | Unexplained misses | The first wiped sidecar had reloaded |
| --- | --- | --- | --- |
| Neither | Not noted; about 60 before it | 108 | Not noted |
| Sole replicas first | 280 | 70 | 4,456 of 11,414 after 32 s |
| Both | 224 to 308 | 521, in a run where a swap of members took a minute | 7,876 of 12,685 after 31 s |
| Both | 171 | 3 | All, by 38 s |
| Both, and hurrying once the other server is late | 209 | 49 | All, by 34 s |
| The same | 165 | 250 | Not noted |

I guessed that the order alone would do. It cannot: in this schedule other servers stop 3, 7 and 13 s after the wiped one returns. A segment that had two other replicas then has none, and
queries miss it before any load could end. Only a whole reload within 5 s is sure to pass. No run was made on a quiet host.

## On a quiet machine

At 19ee6d1f, which has none of the changes tried here, `tidemark lab bench --scale 0.02 --routers 4 --rate 300 --changes 300 --faults 30 --duration 60s` ran with seeds 23998, 22015 and 28827.
Each had about 20,000 answers. The last two had no violation. The first had five unexplained misses, of which the one that I read was a segment with no online replica, on a server with no fault. It was traced later, below.

## Not loading at all

The log of versions shows how many replicas each server has offline. With seed 7, the first wiped sidecar took 29 s, and the last over 130 s, at 60 to 100 replicas a second.
Slow syncs had brought its batches down to one. Seed 23998 fails for the same reason: server-002 loses its folder at 43 s, and still has 9,400 replicas offline when a segment's other servers are both out.
That segment came back at 127 s. This was a new run of the seed, with 15 misses, since the first one's history was not kept.

A profile showed the sidecar 7% busy. It waited for syncs, to load twice what the engine already had. It lacked one fact, that this engine had loaded this id for this segment.
The store has that fact, since it lists the replica online there. It now says so, and such a copy counts as it would after a restart. Ids below 2^40, replicas that were offline and copies with an open unload still go by a spare.
To trust every id over 2^40 would be simpler, but a rewound store can issue an id twice.

**The roofline** for 12,000 replicas is the stub's time, about 0.55 s: 0.2 s to start and be compared, and six versions of 4,096 replicas to take them offline and back. A sidecar adds two listings and a sync.
The lab's engine adds 0.4 to 1.0 s to create its files, if they are gone.

`go test ./test/engine -run - -bench Reload`, on 32 cores with a load average of 110 to 370. Each row has the ones above it, except the trial's.

| Build | Stub | Engine's disk lost | Sidecar's folder lost |
| --- | --- | --- | --- |
| Before | 0.50 s | 4.0 s | Over 120 s |
| The trial's batches of 256, not kept | | | 6.4 s |
| Copies that were online count, and only the engine is timed | 0.73 s | 4.2 s | 2.6 s |
| No search for aliases unless the engine lists one | 0.56 s | 5.2 s | 1.6 s |
| The watcher rests by the listing's time without its sync, not kept | | 5.2 s | |

With a lost engine, 0.4 to 4.6 s pass before the sidecar reports it, and the loads take 2 to 6 s. I guessed that a slow sync caused the first, and it did not. [Both were traced later](#a-lost-engine).

Two more changes are in the product. Sole replicas come first, as in the trial, since real loads take time. And copies that count take no turn: in a run of seed 23998,
10,000 of them had waited 8 s behind 1,000 that needed a spare.
With that, a lost folder took 1.15 s, at a load average of 750.

### The lab's runs

**Seed 7 did not pass in these.** Every run was on an overloaded host, where changes had a p99 of 28 to 95 s in each run for which I noted it.

| Build | Seed | Load average | Violations | What the first five showed |
| --- | --- | --- | --- | --- |
| Before | 7 | 24 to 48 | 83 | The slow reload |
| Before | 23998 | 35 to 320 | 15 | The same |
| The trial's batches | 7 | 290 | 405 | Replicas were still being taken offline 10 s after a return |
| Copies count | 7 | 150 | 36 | A rewound stub was marked up only after 5 s |
| Copies count | 23998 | 150 to 260 | 0 | |
| Copies count | 7 | 130 to 230 | 678, of them 24 for old progress | The roster's versions came seconds apart |
| Copies count | 23998 | 290 to 350 | 3 | Copies that count waited behind spares |
| No search | 31417 | 260 to 300 | 0 | |
| All | 7 | 430 to 680 | 42 | A version that listed a stub's replica online had not reached routers after 1.7 s. The three lost folders took 2 to 6 s each |
| All | 23998 | 280 to 330 | 8 | Not traced |
| All | 52093 | 300 to 330 | 45 | Not traced. One is a sidecar's growing replica that went offline with no fault, after a restore |

## An independent test

A model that wrote none of the above tried to make a recognized copy give a wrong answer.

| Case | Result |
| --- | --- |
| A growing copy, what a failed load left, and an engine's disk that lacks a newer copy | Right, on real processes: `TestAfterALostFolderOnlyCopiesThatWereOnlineAndAreListedCount`. |
| The store names an id as online, is rewound before it orders it, and gives the id to other data | **The old copy was read as the new segment,** in a unit test. The store now names the segment too: `TestACopyIsNotRecognizedAsAnotherSegmentWithItsID`. |
| Another server's engine, or another store's | Read, and not run. The first has another name, and the second has other ids. |
| The store is rewound, an id is used again, and the engine's disk then goes back too | **The old data is served,** on real processes, since a listing has only ids. Until the disk goes back, the answer is right. Recognition has no part in it. It is open; a random gap before each block of ids should close it, and was not tried. |

### A lost engine

The watcher rested for ten times as long as its last check took, up to 5 s, and nothing could cut that short. It now rests for 500 ms at most after a failure or a miss.
That alone took the benchmark from 5.9 s to 2.7 s, over four runs each at a load average of 150 to 260. The loss is now reported within 0.15 s.

The rest is near what the disk allows. A bare loop that creates 12,000 empty files there took 2.2 to 2.8 s of CPU, so the 0.4 to 1.0 s above is too low while the host is busy.
The benchmark's `memory` case has an engine with no files. With every change, and a load average of 200, it took 0.74 s, beside the stub's 0.46 s. A lost disk took 1.4 s, and a lost folder 0.77 s.

### With the runs at a high priority

The earlier runs had no priority over the host's other work, and nor had the first of these. Every run is listed, in order.

| Build | Seed | Load average at the start | Violations | What they were |
| --- | --- | --- | --- | --- |
| As above | 7 | 186 | 1 | A 429: a sidecar was full under probes of a whole large table |
| [With the fence](open-unloads.md#the-engine-keeps-a-fence) | 52093 | 155 | 0 | |
| And the shorter rest | 7 | 144 | 0 | |
| The same | 23998 | 180 | 0 | |
| The same | 7 | 381 | 1 | Replicas offline with no fault |
| The same | 52093 | 368 | 17 | A slow router held queries |
| And listings that wait for no sync | 7 | 456 | 0 | |
| The same | 52093 | 313 | 16 | The same router, in the same way |
| The same | 23998 | 237 | 0 | |

No run had a wrong answer, a laggard, or a miss from a slow reload.

**Offline with no fault.** I expected a gap in one replica's progress. But all 12 growing replicas of one sidecar went offline in one version, for 0.7 s, with a `max_lag` of 3 s. So its listings had stopped.
In those seconds the store's commits stalled too, and etcd's reads timed out, which points to the shared disk. The watcher saved what a listing showed before it asked for the next, so a slow sync stopped all progress.
It now saves beside its listings: `TestASlowSyncDoesNotMakeGrowingReplicasLookBehind`.

The README keeps the row, since the logs do not rule out two other causes. The lab's engine lists a folder on the same disk. And the holder syncs `holder.json` under its lock, which a report of progress needs.

**The slow router.** Its link falls to 1 MB a second at 59 s, 2 to 3 s after a restore. One member is then killed and another swapped. The router changes member two or three times within a second,
and stays at about one version for 10 s, while the store makes thousands. It is fresh again once the link is. Why it gains nothing meanwhile was not found, and the README lists it.

## Seed 7 on a machine of its own

At f8ac67a9, the run at the top of this page passed three times of three, with no violation and its allowance unchanged.
