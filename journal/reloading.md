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

With a lost engine, 0.4 to 4.6 s pass before the sidecar reports it, and the loads take 2 to 6 s. I guessed that a slow sync caused the first, and it did not. That gap is still there, and may be the host's.

Two more changes are in the product. Sole replicas come first, as in the trial, since real loads take time. And copies that count take no turn: in a run of seed 23998,
10,000 of them had waited 8 s behind 1,000 that needed a spare.
With that, a lost folder took 1.15 s, at a load average of 750.

### The lab's runs

**Seed 7 has not passed yet.** Every run was on an overloaded host, where changes had a p99 of 28 to 95 s in each run for which I noted it. They need repeating on a quiet one.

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
