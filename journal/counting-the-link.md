# Counting the link

## The problem

On [151 machines](where-the-time-goes.md) the typical query waited for the network, which cost by the packet. Its round trip was 2 to 20 ms, against 2 ms of work.
A query reached 8 servers, so its floor is 16 packets. But it also made a ninth request and 0.76 moves, and 40% of a router's packets were bare acknowledgements.
Every rule for moves and cuts had been chosen in a simulator whose round trip was 0.2 ms.

## Moves and cuts

A router now learns its median round trip. A move must gain that much, a server keeps a wait to itself unless it is that much over 1 ms, and no piece is shorter.
Servers already took their patience from each request, so the protocol is the same.

Each part alone, by `choice simulate --scale 0.25 --routers 20 --rate 16000 --warmup 2s --duration 3s --link 5ms --stalls 0.01` on `groups`, one run each. [A patch](../experiments/choice/round-trips.patch) has the parameters.

| | Median, ms | p99 | Moves | Packets with data | |
| --- | --- | --- | --- | --- | --- |
| Before | 9.21 | 37.2 | 0.80 | 20.6 | |
| A move pays a round trip | 8.37 | 33.9 | 0.01 | 17.9 | Kept |
| And patience grows by one | 8.33 | 32.2 | 0.01 | 17.1 | Kept |
| No piece is shorter than one | 8.74 | 34.7 | 0.38 | 17.3 | Kept |
| Pieces grow only to save a round of them | 9.30 | 35.9 | 0.76 | 19.8 | |
| Each server's price includes one | 9.12 | 36.1 | 0.76 | 20.5 | |
| A fifth off for a server heard within 35 ms | 9.24 | 36.6 | 0.78 | 20.5 | |
| Hedges wait twice as long for the link | 9.22 | 57.6 | 0.74 | 19.5 | |

- **Pricing fan-out gains little,** because plans already use nearly the fewest servers. Added to the kept rules it saved nothing on `groups`. On `spread` it saved 3 to 4% of packets, and at 2 and 5 ms the p99 rose 3%.
- **Preferring a server that was just heard** saved 0.1 to 0.4 acknowledgements, and no wait.
- **Hedges pay.** They are what saves a query from a stalled packet.
- **Pieces of two round trips** raised the p99 by 11 to 13% over pieces of one, on `groups` at 2 and 5 ms with no stalls.
- **Counting a trip under 1 ms** gained nothing, and three of 2,200 seeded troubles then missed their bars, which we did not trace. So it counts as none. Any change to routing reshuffles those troubles, so that may have been chance.

The kept rules, on a seed that they were not chosen on (`--seed 9104 --rate 14000 --duration 5s`). Each range is over `groups` and `spread`, with `reference`, `heavy-tail` and `flat-cost`.

| Round trip | p99 on `groups` with `reference`, ms | Its packets, with acknowledgements | Change in p99, all six | In packets |
| --- | --- | --- | --- | --- |
| 0.2 ms | 7.65 to 7.65 | 19.5 to 19.5 | -3 to **+2%** | None |
| 2 ms | 11.4 to 11.0 | 19.8 to 17.6 | -3 to **+3%** | -2 to -11% |
| 4 ms, 1% stalled | 28.6 to 26.9 | 21.2 to 17.1 | -1 to -8% | -3 to -19% |
| 18 ms, 1% stalled | 172 to 140 | 21.9 to 16.5 | -8 to -22% | -8 to -33% |

Busy servers gain most, since a move that loses also wastes work. With the balancer, at 72% of the roofline (`choice place --seed 9104 --scale 0.1 --routers 8 --settle 20s --rate 16000 --warmup 1s --duration 2s`):

| Round trip | Median, ms | p99 | Requests | Work, over the least |
| --- | --- | --- | --- | --- |
| 2 ms | 6.4 to 5.5 | 29.8 to 23.9 | 8.2 to 7.0 | 1.22 to 1.14 |
| 5 ms | 16.8 to 9.9 | 89.3 to 29.7 | 8.4 to 4.9 | 1.34 to 1.05 |

Runs differ by about 3%, but four of the six p99s at 2 ms rose. The simulated link does not slow down as packets fill it, so it gives no credit for fewer. None of this has run on separate machines.

## Packets that carried nothing

| | Before | After | Measured on |
| --- | --- | --- | --- |
| A router's bare acknowledgements, for each query | 4.2, 4.3 | 3.0, 3.0 | One router, 300 timed stubs, 500 queries a second; `ss -ti` |
| TCP's probes of an idle fleet in 120 s | 6,632 | 1,032 | 4 routers and 50 stubs; `nstat` |
| Servers' packets for each first request, without and with the rule for beats | 1.08 | 0.83 | One router with two loops, on an overloaded machine; one run |

**Acknowledgements.** Once Linux has waited 40 ms in vain for a request to carry one, it sends later ones at once. The router now tells it to wait again, which [we had turned down](router-cost.md#bare-acknowledgements-no-gain) on loopback.
That is one more system call for most writes, 4.5 a query, and the router's time was the same: 608 µs without, and 609 and 615 with. The rest are on connections that no request follows within 40 ms, which TCP cannot avoid.

**Beats.** An idle server's look for beats was always overdue, so it came as a request arrived. A router that had not been answered since the last look got a beat at once. It must now have waited 10 ms.
A server with one router's connection seldom did this, and gained nothing.

## Why one machine is slower than at 00c2b0e

00c2b0e's `lab bench --scale 1 --duration 6s --binary BUILD` drove both builds, on 32 cores that ran nothing else. Each cell is one run, before the changes above: 00c2b0e; 98d5bb4a.

| | At 10,000: p99, ms | Routers' cores | Stubs' cores | Hedges | At 30,000: median, ms | p99 | The sender's p99 lateness |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Shared cores | 4.6; 4.7 | 4.8; 4.9 | 6.2; 7.4 | 179; 1,145 | 3.5; 12.5 | 21; 80 | 9; 31 |
| With `--hedge-after 5ms` | 3.4; 4.8 | 3.5; 4.9 | 5.7; 7.4 | 37; 214 | 1.7; 5.1 | 8; 34 | 3; 11 |
| `--split server=14,router=12,load=4,store=2` | 3.8; 4.2 | 3.9; 4.6 | 5.8; 6.8 | 343; 2,273 | 1.4; 2.4 | 12; 36 | 2; 2 |

**It is not the sender, and not hedges.** Most further hedges come from the default of `--hedge-after`, which went from 5 ms to 2. They are 0.3% of requests, and the p99 at 10,000 is the same without them. At 5 ms the simulated p99 on `spread` rose 6%, so it stays.

**Routers and stubs take more time,** by 3 to 43% and 17 to 30% at 10,000, and at 30,000 the machine has none to spare. In the last run 7,547 requests were also retried, which we did not trace.
`perf` at a tenth of the size shows level time in routers' kernel, and 37% more in their own code. No function of ours has over 0.5% of the whole. Admission, prices and metrics each add a little.
We found no one commit to undo, and did not bisect.

**What stands in the way of 250 µs a query.** In that profile, at 250 queries a second on each router, writes are 25%, waiting for sockets 12%, and the runtime's monitor thread 18%. Planning is 5%.
At 500 a second on timed stubs a router took 585 µs before these changes and 610 after, with two and three such fleets on the machine. So they gain no time on loopback.
The monitor thread is the next thing to try. By its source, it polls quickly again whenever a loop has been idle for 10 ms.
