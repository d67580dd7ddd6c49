# Early reports

## Problem

A large step of heat had queries refused for two seconds, in a fleet with room. A server reports once a second, so the balancer heard of the step up to a second late, and at first only as part of a calm second.
A queue holds 500 ms. A server that is asked for twice what it can do therefore refuses after half a second.

## The design

A *spell* is a time in which a server's queue is 20 ms or longer at every beat. The server samples a spell apart from its second, and reports on it after 100 ms, unless the queue is draining. The member shows that report in the open second and then forgets it.

- **Nothing is counted twice.** The second's report is unchanged, and is the only one that is kept. So the balancer is unchanged too: it takes an early report as it takes a [strained one](answering-a-rise.md).
- **A calm server does nearly nothing more:** a test of a pointer for each request, and a comparison at each beat. No timer is added.
- **Chance is left out.** A spell needs 16 more requests than there are workers, within 500 ms. A gap of 200 ms between beats ends it, and a request counts for no longer than the spell has lasted.
- **It is bounded.** A server sends five in a row, and then one in 2 s. So 3,000 overloaded servers send 15,000 at first, and then half as many again as their usual reports. A member keeps 256 KiB of them a second, apart from the strained ones, and drops the rest undecoded.
- **A member invites them** in its offer. An older one gets none, and an older server or balancer notices nothing.

## On real processes

`go run -C experiments ./rise --binary PROGRAM` asks one old segment for 1,200 queries a second, which is twice what its three stubs can do. A request takes 20 ms, and a load 40 ms.
These are six runs each, in turn, on a machine with six times as many threads as cores. No answer had a wrong count of rows.

| | From the step to the first copy online, s | Missed, of about 4,800 |
| --- | --- | --- |
| Before | 0.75 to 1.51 | 281, 343, 456, 582, 684, 825 |
| **Early reports** | 0.29 to 0.40 | 0, 0, 45, 165, 217, 300 |
| The same, in a second series | 0.25 to 0.39 | 0, 0, 0, 0, 3, 427 |
| In turn with that, where a queue's growth counts as work | 0.28 to 0.78 | 0, 0, 0, 111, 298, 428 |

## Simulated

The simulator's servers run the product's meter, but its store lacks the member's bound. These are `choice outage --routers 9 --warmup 1s`, one run each, on seeds that nothing was tuned on.
The steps have 600 servers and 82,000 queries a second (`--settle 30s --duration 3s --heat KIND,period=32s,share=SHARE`).

| Step | Seed | Missed before | With early reports | p99 of its first second, ms |
| --- | --- | --- | --- | --- |
| `single`, half of the queries | 131 | 19,140 | 487 | 396 |
| `tip`, half | 132 | 5,821 | 0 | 92 |
| `step`, a fifth | 133 | 3,773 | 0 | 116 |

Noise has `--scale 0.1 --settle 25s --heat steady`. The spikes have `--scale 0.3 --heat spikes,period=3s,share=0.9`, in a build whose spikes last 200 ms.

| Noise | Seed | Early reports | Change in replicas copied, over the whole run |
| --- | --- | --- | --- |
| Calm; `heavy-tail`; `mixed`; each server pauses for 700 ms in 10 s (9 s each) | 141; 138; 139; 140 | 0 | None |
| Slow engines, `request=50ms,segment=5ms`, for 60 s | 135; 136; 137 | 56; 56; 47 | +5.3%; +0.6%; −0.8% |
| Three spikes | 134 | 38 | +3.6%, for no better p99 |

On the seeds that we tuned on, slow engines copied up to 7% more, and spikes 10% more, under the earlier rules below.

## Options

| | `single`, missed | Noise |
| --- | --- | --- |
| A trial in the simulator alone: any queue of 20 ms reports all since its last report | 0 of 15,140 (seed 73) | Not tried |
| Spells, with no regard to draining or age | 79 (seed 73) | Slow engines copied 7% more |
| A queue's growth counts as work, up to 4 times | 87 (seed 73) | Spikes copied 10% more |
| That, with ten reports in a row | 115 (seed 73) | |
| Growth counts up to 2 times | 2,818 (seed 131) | Spikes copied 7.2% more |
| Spells of 50 ms | 5,018 (seed 131) | Spikes copied 6.6% more |

We had guessed that shorter spells would refuse fewer. So too for counting a queue's growth. Neither did, and we did not trace why. These are single runs, which small changes move by thousands.

## Not solved

- **A step of twice the capacity still misses some.** The first copy is online after 0.3 to 0.4 s, when the queue is nearly full. Up to 50 ms of that is the beat, 100 the spell, up to 100 the balancer's round, and 40 the load. Real runs with equally early copies missed from 0 to 427, and [that spread had causes of its own](one-hot-segment.md).
- **A spike of 200 ms looks like the start of a step,** so it may get copies that it never uses. They take only free room.
- **The balancer's round still takes up to 0.5 s at 3,000 servers.** That size was not run again.
