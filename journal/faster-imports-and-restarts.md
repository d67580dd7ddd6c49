# Faster imports and restarts

**Problem.** Importing 20 million segments took about 220 s, of which the builder needs 36. At that size a member restarted in 5.1 to 5.5 s, and a router in 3.2 to 3.5 (on a busy host).
The targets were a third, 40% and a half. `experiments/import-restart` times all three.

## Imports

A part is parsed, evaluated, built, appended and acknowledged in turn, and only two were in flight. Members also took an entry of 256 KiB for a sign of an import, and parts made 246.
So they wrote checkpoints back to back, and kept their name indexes up with each part.

One run each, on an idle machine of 32 cores:

| Parts in flight | Members know a part by its stage | Seconds | CPU seconds, with six restarts |
| --- | --- | --- | --- |
| 2 | No | 224 | 1,406 |
| 2 | Yes | 233 | 1,131 |
| Up to 8, while each takes under 100 ms | No | 154 | 1,124 |
| The same | Yes | 161 | 988 |
| **Up to 8, under 250 ms** | Yes | 117 | 1,008 |
| Always 8 | Yes | 110 | 943 |

We expected the needless checkpoints to cost time. With cores to spare they cost only CPU.

**What more parts cost others.** One writer added 30 segments a second beside an import of 4.4 million, on a host that other tenants kept busy.
Its p99 was 273 to 409 ms with up to eight parts in flight, against 90 to 161 with two. So a job now sends more than two only while no other writer has committed for a second.
With that rule, one more run on a busier host took 124 s, and members then restarted in 3.6 to 4.3 s.
A first load gains, and an import beside steady writers should be as slow as it was. We did not time that writer again.

**What is left.** With eight in flight, one step is busy 84 to 92% of the time: bringing the staged table's name index up to date, which each part's evaluation waits for.
The index is ordered by a hash, so a part's 3,800 names each copy a different leaf. Looking names up in the backlog itself would let several parts share those copies.
We did not build it, since a writer's change to that table would then wait for a catch-up several times as long.

## Restarts

`placement.Read` hashed every row on one core. One goroutine now reads and copies, and the others check chunks. Tables are put together at the end, so 5,000 small ones gain as much as one large one.
A router that is answering queries still loads on one core.

| At 20 million, from the kill until ready; 18 restarts each on the idle machine | Seconds |
| --- | --- |
| A member | 2.7 to 3.5 |
| A router | 1.3 to 1.7 twelve times, and 2.3 to 2.8 six times, for a cause that we did not find |

A router reads its 558 MB in 0.9 to 1.1 s, against 0.6 at an assumed 1 GB/s. A member takes 2.5 s for the same, because its file is one zstd frame and it then reads the kept log from etcd.
Joining its peers takes another 0.6 to 0.8 s. A file of many frames could be unpacked on several cores, but is a new format.
