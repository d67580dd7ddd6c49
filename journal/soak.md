# What still grew in the soak

## Problem

Thirty minutes of cuts and pauses, with no restart to hide anything, took a router from 51 to 56 MB resident and a stub
from 32 to 39 MB. That could be a leak, a bounded buffer still filling, or the runtime.

## Magnify one input at a time

Running the soak again with heap profiles showed little: live heap rose by 0.6 MB on a router and 0.4 MB on a stub, and Go
samples one allocation in 512 KB. Two shorter runs with `GODEBUG=memprofilerate=16384` each named a cause within minutes.

| Run | What grew | Kind |
| --- | --- | --- |
| Ten times the changes (`--changes 600`) | A stub's set of the ids that it had named in a stream of receipts: 1.1 MB in 6 minutes | A leak, while a lab run reads receipts |
| Five times the queries, and only pauses | The ids of a router's idle jobs | Bounded, but by 512 jobs x 12,000 ids x 8 bytes, or 49 MB a loop |

Ten times the changes hardly moved a router, so old versions, indexes and the feed were not the cause.

## A pool that fills for hours

Jobs are reused from a stack, and each keeps room for the largest query that it has run. A steady load uses the top few.
A pause puts hundreds in flight, and a few of those draw a large query. So each burst grows a few more jobs, for good.

The first fix let go of jobs that had not been taken for 30 s, so that a steady load would never allocate. It still
crept, from about 2.9 to 4.3 MB in five minutes, where no fix went from 3.0 to 5.5 MB in four: bursts that come more often than that
keep every job in use. The second is simpler. A loop drops all its idle jobs each minute, so their size depends on the last
minute alone. It costs making the jobs in steady use again once a minute.

Side by side on two cores, load average 20 to 45, `tidemark lab bench --scale 0.02 --seed 104 --rate 2000 --unwatched 0.9
--faults 300 --fault-kinds pause --duration 15m --store-flags "--log-keep 2000"`, the largest of three routers:

| Minutes | 0 to 3 | 3 to 6 | 6 to 9 | 9 to 12 | 12 to 15 |
| --- | --- | --- | --- | --- | --- |
| Live heap, jobs kept | 10.9 MB | 15.9 | 17.4 | 18.7 | 20.9 |
| Live heap, jobs renewed | 10.0 MB | 11.0 | 11.3 | 11.2 | 12.0 |

Kept jobs' ids rose at every profile, to between 9.9 and 12.3 MB. Renewed, they moved between 0.9 and 4.3 MB with no trend.
Part of the rise that is left is a loop's spare output buffers, which fill in the same way but are capped in size and number.
Ids and buffers have since moved to [pools by size](router-memory.md).

## The stub

The set of named ids is now cut back to those still held whenever it outgrows the index. At 600 changes a second a stub's
live heap then stays between 4.9 and 5.3 MB from the second minute to the fourteenth.

The leak was too small to explain 7 MB. In the repeated soak, the largest stub was at 35 to 37 MB, but reached 41.5 MB in the stretch
in which the journals were rewritten, and then fell back. A rewrite holds the old file, the new one and a second index.

## Wrong guesses

- The holder's map of released replicas rose by 0.5 MB, and I suspected that a Go map grows under steady inserts and
  deletes. It does not: 3,000 live keys took 0.6 MB after 8,000 replacements and after 16 million. It doubles once, and stays.
- Resident size is a poor gauge here. About 26 MB of each process is the program's own file, shared between all of them, and
  at this size the rest moves by a tenth with the collector. Live heap after a collection is what shows a leak.

## What looks like growth and is not

- A member's disk steps by 64 MB as etcd opens a second log file. At ten times the changes it stayed at that level.
- A stub's disk is a sawtooth, since its journal is rewritten once half of it is dead.
- A member's goroutines and descriptors follow the writers' connections, which pile up during an outage and close a minute later.

## The soak again

`tidemark lab bench --scale 0.02 --seed 101 --rate 400 --faults 250 --fault-kinds cut,pause --duration 30m --store-flags
"--log-keep 2000"` on three cores, load average 24 to 36: no violation, and one query of 721,680 failed. Each figure is the
median of its stretch for the largest node. Live heap was read after a forced collection every 100 s.

| Minutes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
| --- | --- | --- | --- | --- | --- | --- |
| Router: resident MB | 44.6 | 45.7 | 46.1 | 46.1 | 46.9 | 46.8 |
| Router: live heap MB | 8.5 | 8.9 | 8.8 | 9.2 | 9.3 | 9.3 |
| Router: disk MB; goroutines; descriptors | 1.3; 23; 49 | 1.3; 23; 49 | 1.3; 24; 49 | 1.3; 23; 50 | 1.3; 23; 49 | 1.3; 23; 50 |
| Stub: resident MB | 35.0 | 34.8 | 35.7 | 36.3 | 37.3 | 36.2 |
| Stub: live heap MB | 3.2 | 3.3 | 3.6 | 3.6 | 3.6 | 3.6 |
| Stub: disk MB; goroutines; descriptors | 0.9; 16; 22 | 1.1; 16; 22 | 1.3; 16; 22 | 1.5; 16; 22 | 1.0; 18; 22 | 1.1; 16; 22 |
| Member: resident MB | 96 | 92 | 104 | 99 | 96 | 96 |
| Member: live heap MB | 17 | 17 | 19 | 18 | 17 | 18 |
| Member: disk MB; goroutines; descriptors | 145; 277; 144 | 145; 280; 147 | 145; 406; 256 | 209; 246; 144 | 209; 199; 110 | 209; 200; 106 |

The peaks were 48 MB for a router, 43 for a stub and 183 for a member. One last reading of a router's heap, at the very end,
was 10.0 MB.

**At this load the two fixes make no visible difference.** Before them, the same run took a router from 44.4 to 46.8 MB, and
its live heap from 8.7 to 9.3. So they are shown by the magnified runs, and the router's first 2 MB here are something else,
which I did not pin down. It does not follow the changes: through 506,000 of them, which this soak would take 140 minutes to
make, a router's live heap stayed between 14.0 and 14.2 MB from the fourth minute on. The first soak's 51 to 56 MB did not
recur even before the fixes, perhaps because these runs had only three cores and forced collections.
