# Figures of the second release

These were the manual's figures at abcc96d, before placement followed the load. The stubs were then first come, first served.
[Performance](../docs/performance.md) has the method.

## Servers that take time

Part `choice`. The stubs do the [reference work](../internal/lab/README.md#stubs-that-take-time): about a millisecond a request on four workers, with slow
machines and pauses. That model is an assumption. Each rule has the best of the settings that we tried. Prequal gets free and instant
probes, and the *oracle* is Tidemark with every server's true state.

| p99, ms | Tidemark | Oracle | Pinot, hybrid | C3 | Prequal |
| --- | --- | --- | --- | --- | --- |
| `groups`, 15,000 a second | 17, 18, 19 | 17, 16, 18 | 88, 87, 89 | 84 | 62, 61 |
| Of those, queries of up to 25 segments | 6.5, 7.5, 8.6 | 8.2, 5.8, 8.4 | 7.3, 10, 20 | | |
| `spread`, 7,000 a second | **11.5** | 8.9 | | | 9.5 |

The targets are half of Pinot's, 1.25x the oracle's, no worse than the others, and 10 ms for small queries. Every query was complete, and
the servers did 1.05 to 1.07 times the least possible work. C3 and Prequal ran on another machine, where Tidemark had 17 to 24 ms, and up to **14** for small queries.
`spread` saturates one machine at 15,000 a second.

### Simulated

One machine cannot carry the higher rates, so these run the product's own choice and queue on a made-up clock, with no changes.

![Simulated p99 against load for each rule, with and without replica groups](choice.svg)

With replica groups, the busiest replicas are 98% busy at 30,000 a second. There the p99 is 30 ms against 244 for Pinot's best. Other runs
range from 21 to 48, and up to 140 with **some queries refused** when those replicas are past capacity. [Other models of work](../internal/lab/README.md#stubs-that-take-time), at 15,000 a second:

| p99, ms: `groups`; `spread` | Tidemark | Oracle | Pinot, hybrid | C3 | Prequal |
| --- | --- | --- | --- | --- | --- |
| `reference` | 14; 7.4 | 13; 6.7 | 95; 103 | 95; 102 | 58; 8.0 |
| `heavy-tail` | 24; **31** | 22; 22 | 107; 105 | 107; 104 | 84; 38 |
| `shared` | 14; 7.4 | 13; 6.6 | 96; 105 | 95; 104 | 58; 7.9 |
| `flat-cost` | **7.7**; **12** | 6.5; 9.1 | 65; 105 | 55; 105 | 6.8; 9.5 |
| `mixed` | **4.5**; **6.4** | 2.7; 4.0 | 67; 106 | 63; 106 | 2.7; 4.2 |

Where all requests are short, the p99 is the time to notice a pause and ask again. Prequal's perfect probes know of the pause beforehand.
Most of the lead over Pinot and C3 comes from hedging past pauses and from cutting up large requests; [the journal](timed-choice.md#what-each-part-gains) has each part's gain.

### DuckDB

[The flights example](sql-streams.md#what-the-example-measured), on a busy machine: six one-worker servers share four cores, and are full at 110 to 140 queries a second.
Each rule ran for 25 s on each of three seeds, and every result was compared with one DuckDB's.

| p99, ms | Tidemark | C3 | Pinot, hybrid |
| --- | --- | --- | --- |
| 50 a second | 83, 188, 170 | 107, 167, 130 | 111, 248, 157 |
| 90 a second | 394, 1,337, 236 | 486, refused, 700 | 917, refused, 920 |
| 90 a second, replica groups | 760, 408 | 474, 633 | 351, 1,108 |

*Refused* means that over 1% were. One rule's runs differ by 2x, so Tidemark leads in the second row and is **level** in the others.
In that release's `examples/engine`, that is `go run ./flights --rate 90 --for 25s --seed 1 --server-flag=--workers=1 --cpus server=2-5`, under `taskset -c 0-1`. For another rule, build
`experiments/choice` and add `--router-binary PATH --router-flag=--routers=2 --router-flag=--rule=c3`.

### Overload and sick servers

| Event | Target | Measured |
| --- | --- | --- |
| One table floods its servers: 5,000 queries a second on top of 3,750, with the work 4x slower | Other tables' p99 within 1.5x; normal 1 s later | 53 ms against 47 to 55; normal within 1 s |
| The busiest server is killed, paused or slowed at 70% of capacity | No failed query; worst second's p99 within 2x | **Missed**, [on separate machines](#separate-machines) |
| One table floods a router's core ([`experiments/admission`](fair-admission.md#results), busy) | Another table's p99 within 1.5x; 90% of the peak answered | It is never refused. Its p99 is 1.3 to **3.7x**; **54** to 141% of the peak |
| All tables offer a core 10,000, 15,000 and 25,000 a second | 90% of the peak answered | 10,000, 14,970 and **7,800** answered |
| A router's first second, under TLS, with 60 servers (`experiments/admission warm`, busy) | No refusal; p99 within 2x of later | None; 1.9 to 5.7 ms against 2.4 to 5.8 |

## The router's own cost

Part `payloads`: one router on one core in front of the reference fleet, whose servers answer at once. Each rate runs for 2 s. *Held* is the highest rate
with every query complete and a p99 within 10 ms. Two runs, one of them busy. [The journal](router-cost.md) has the profiles, and
the limit: waking a server and reading its reply costs 15 µs or more here, and sockets take 60% of the core.

| Queries a second on a core | Target | Held | All answered up to |
| --- | --- | --- | --- |
| No payload, replica groups | 15,000 | **5,000** | 12,500 |
| No payload, no groups (one run) | 10,000 | **2,500** | 5,000 |
| 256 bytes out and 1 KB back from each blocking server, replica groups | 10,000 | **2,500** | 5,000 |
| The same with `merge`, 10 rows from each | 7,500 | **2,500** | 5,000 |
| The same without groups or `merge` | 5,000 | **1,000**, and none when busy | 2,000 to 3,000 |
| `scatter.Do` over gRPC, replica groups | A fifth of the router | None: a p99 of 20 to 40 ms at 250 | 1,000 to 1,500 |

| Cost | Target | Measured |
| --- | --- | --- |
| CPU a query at 750 a second, over twemproxy's for a get from six servers | 1 | **1.3 to 1.5**: 373 and 420 µs |
| CPU a query in a program built on package `router`, over the stock one | 1.1 | 1.05 to 1.09 |
| What the sidecar adds to the median | 150 µs | 145 µs on one core; **260** across cores |
| CPU for a whole table of 400,000 segments (busy) | 2.6 ms | **3.1 ms** with groups; **9.3** without |
| Planning 4,000 segments after a quarter have moved, over a fresh table (busy) | 2 | **2.1**. It is 6 after three quarters, and 12 after 95% |
| Bytes a segment | 48 | 32 to 43; 62 with random 32-byte names |
| The whole fleet at 30,000 a second from a cold start, p99 | 5 ms | **29 ms**, while the host took 1.8 cores |

The last row is `tidemark lab bench --scale 1 --rate 30000 --duration 8s --warmup 0s --unwatched 0.9 --overload`. The three before it come from
[the planner's benchmarks](../experiments/benchmarks.md#snapshots-and-plans).

### Against earlier builds

The reference fleet with no payload and stubs that answer at once. The builds took turns, three times each, and every query was complete. The command is
`tidemark lab bench --scale 1 --duration 8s --overload --rate R`, with `--warmup 2s --unwatched 0.9` for the first two rows.

| p99, ms | This build | The other |
| --- | --- | --- |
| The first release, 15,000 a second | 3.7, 3.2, 3.3 | 3.8, 3.1, 3.3 |
| The first release, 30,000 | **64, 6.1, 7.0** | 51, 5.5, 5.1 |
| [The baseline](baseline.md), 15,000 | 4.2, 4.5, 5.6, on 5.8 cores of routers | 1,410, 74, 549, on 9.1 |

The baseline also starves its load generator, so its waits are not the routers' alone.

## Separate machines

These virtual machines are joined by tunnels that use their own cores. The tunnels set much of each wait, so a figure stands beside the *bare echo*'s on the
same machines. That is the same load and fan-out with no routing and no work: the least possible cost.

**Servers that take time.** The reference fleet on 87 to 97 machines, for 15 s a run. Their hosts took up to 3 cores from a machine.

| p99, ms | Tidemark | Pinot, hybrid | C3 | Bare echo |
| --- | --- | --- | --- | --- |
| `groups`, 15,000 a second | 45 | 98 | 115 | 102 |
| `groups`, 30,000, two sets of queries | **242 and 237, with 0.08% and 0.05% refused** | 766 and 297 at best, on other machines | 793 | 132 |
| `spread`, 15,000 | **84** | 116 | 110 | 137 |
| `spread`, 30,000 | **275** | 188 | 216 | 173 |

The target is half of Pinot's, with all complete. On `spread` these mostly measure the network. At 21,000 a second on `groups`, the busiest server was killed,
paused and slowed 10x, for 8 s each. Its two mirrors cannot carry that load, and **218 of 1.4 million queries were refused**. The worst seconds had a p99 of
**571, 222 and 286 ms**, against 55 to 115 when calm and the echo's 57. There was no violation.

**All of the headroom at once** has **not been shown**. On 248 machines, 100 routers held 20 million segments and were offered 300,000 queries a second with payloads and
`merge`, and 6,000 changes. The leader, 60 servers and then all members were killed. No answer was wrong, no change was lost, and the longest lag was 1.0 s. But:

- **0.8% of queries were refused** for overload, in calm seconds too. The checker counts those 221,554 as violations. Each router had been limited to one loop.
- The store took **3,800 changes a second**, which may be the load tool's limit.
- The p99 was **1,768 ms**, between two echoes of 887 and 2,994.

A router peaked at 1.2 GiB and a member at 1.9. [The journal](whole-headroom.md) has the commands and every run.
