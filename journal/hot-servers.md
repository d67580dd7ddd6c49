# Hot servers in an idle fleet

## The problem

In [the run of the whole target](where-the-time-goes.md), the slowest 1% of queries waited 400 to 480 ms in a server's queue, and every refusal was for a full server.

We guessed that the heat had drifted away from the copies. It had not: in the 35 s with no store, nothing was refused. The refusals began once writers' changes committed again, and came whenever changes were slow.

## The cause

A writer lists a new segment on three servers, while its neighbours in a hot partition have twenty. Every query of that partition then needs one of the three, until the balancer has copied the segment.

1. **The copies were undone.** They shared a change with 100 other steps. If a writer edits one segment meanwhile, the store refuses the change, and the balancer drops all its steps for that table. The members logged 3,253 such refusals. The simulator had dropped only the one step, which hid this.
2. **They waited** behind a second's worth of other copies in the balancer, and behind the writers at the leader's door.
3. **The new segment drew its neighbours with it.** A router had to ask one of the three, and a server that is asked anyway was 2,048 times cheaper than another. So it got the whole partition's work until its queue was full.

In simulation, most requests that queued for over 100 ms at a busy server had a new segment with three replicas.

## The changes

- The balancer copies lately written segments first, in up to 16 small changes a round. That loads three to five times as many replicas of the lab's short-lived segments.
- The balancer's changes have their own queue on the leader, and pass the door. Only a test shows this: the simulator has no door.
- A server that costs over four times the harmonic mean of a plan's candidates gets only the segments that no replica at a fifth of its cost has. This *handicap* applies only where some segments have more replicas than others. Without that condition, one of 2,000 seeded stories on evenly copied data had 2.07 times its usual p99 after its trouble, where the limit is 2. We did not trace why.

## Figures

All are simulated, one run each, with the balancer's own time on a busy machine. The target's rate was too slow to simulate there, so work takes ten times as long, at a tenth of the rate. Waits are ten times as long too, but a server still refuses at 500 ms.

```sh
go run -C experiments ./choice outage --servers 1500 --tables 150 --segments 1500000 --largest 200000 --seed 3801 --routers 12 \
  --heat drift --load 0 --rate 13000 --work reference,request=5ms,segment=500us --lab-changes 1000 --ramp 15s \
  --own-time --change-takes 700ms --load-each 1ms --settle 30s --warmup 3s --duration 12s tidemark,extra=0.25
```

We tuned on that scene. The last column is `place --scale 0.1 --routers 9 --rate 15000 --seed 5 --shapes spread`, whose servers are 85% busy.

| Rule | p99 in each third, ms | Refused | p99 near capacity |
| --- | --- | --- | --- |
| Before | 110; 108; 483 | 253 | |
| New segments first, alone | 110; 103; 573 | 340 | 19.3 |
| And a price that is cubed past a wait of four times the work | 112; 105; 338 | 130 | |
| The handicap alone, from 2.5 times the cheapest server | 80; 78; 157 | 80 | 29.1 |
| New segments first, and that from 2.5 times the harmonic mean | 90; 90; 179 | 101 | 23.5 |
| And from 4 times the harmonic mean | 99; 101; 196 | 116 | 20.3 |
| **That, only among unevenly copied segments** | 98; 100; 193 | 113 | Not run |

Copying first gains nothing while changes take 700 ms, since the lab's writer has by then changed most segments again. With changes of 130 ms and 9,000 queries a second, it took the worst second from 98 ms to 86.

On seeds that we did not tune on, before that last condition. With it, the killed zone gave 30.

| Scene | Before | New segments first | Handicap | Both |
| --- | --- | --- | --- | --- |
| 3,000 servers, 5,000 tables, 6 million segments, 14,000 a second: worst second, with changes of 700 ms | 99 | 85 | 85 | 84 |
| With changes of 130 ms | 81 | 78 | 81 | 80 |
| At 10,000 a second, with no store for 35 s | 83 | | | 81 |
| 60 servers, a zone killed: p99 meanwhile | 232, and 4 refused | | | 32 |
| 60 servers near capacity: p99 on `groups`; on `spread` | 12.5; 20.2 | | | 12.6; 19.7 |

The 3,000 servers refused nothing, before or after. So those short runs did not reproduce the hot servers, and show only that nothing got worse, and that half a minute of drift needs no more headroom.

## What is left

- **Three servers can still fill.** In the tuning scene one episode of two seconds remains under every rule. We think that the requests for the new segments alone are then too many. The store would have to load a segment's extra replicas before it lists it, which changes what a writer's `replicas` means.
- **The balancer takes 0.5 to 0.6 of a core** during a ramp at 3,000 servers, on a busy machine, without decoding. At 20 million segments its first round took 2.1 s, and at 6 million, with levelling, up to 2.5 s.
- **Repairs still fill servers' queues of loads,** though they now share the rate with copies for heat. Pacing them would either scatter a table over many servers, or send a whole repair through the emptiest one.
