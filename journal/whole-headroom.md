# The whole headroom, and replica choice at full rate

## The problem

One machine cannot carry the reference rate on servers that take time, nor the headroom's sizes and rates all at once.
So we ran both on separate machines. **Most targets were missed.** No answer was wrong and no change was lost.

The machines are virtual, and joined by tunnels that use their own cores, with a round trip of at least 3 ms. Their hosts
took up to 3 cores from a machine, and processors differ by up to 2x. So each figure stands beside `lab echo`, and small
differences mean nothing. There was no TLS. Routers ran with `GOMAXPROCS=2`, which gives them one loop.
Waits are in milliseconds. Each cell is one run, and every run is here.

## Replica choice

The reference fleet (`--scale 1 --seed 77`), stubs with `--work reference`, 60 changes a second, and
`lab run --duration 19s --warmup 4s --unwatched 0.9 --overload` in four shards. The rules took turns on the same queries.
Pinot's is `pinot-hybrid,floor=1,alpha=0.2,decay=500ms`. A cell has p50, p99 and, in brackets, the queries refused, warm-up
included, of 286,000 or 570,000. None failed or was partial, and there was no violation.

At 67c6c90, on 97 machines: 40 routers of 4 cores, 50 of 6 cores for stubs, 3 members and 4 for load.

| Shape, queries a second | Tidemark | Pinot's rule | C3 | Bare echo | p99 over Pinot's (target 0.5) |
| --- | --- | --- | --- | --- | --- |
| `groups`, 15,000 | 9.5, 45 | 10, 98 | 9.2, 115 | 7.3, 102 | 0.46 |
| `groups`, 30,000 | 12, 749 (3,238) | 11, 766 (2,869) | 12, 793 (3,539) | 9.5, 132 | **0.98** |
| The same, other queries | 14, 722 (2,402) | 10, 297 | not run | | **2.4** |
| `spread`, 15,000 | 13, 84 | 15, 116 | 15, 110 | 13, 137 | **0.72** |
| `spread`, 30,000 | 32, 275 | 30, 188 | 34, 216 (103) | 19, 173 | **1.5** |

On `spread` the echo's p99 is about as long as any rule's, so those rows mostly measure the network. On `groups` at 30,000 the
busiest three replicas are full, and choosing among them gained nothing. That led to f393a8a, which refuses the largest
queries first there. We repeated those two rows at 4519b4d, on 87 other machines (routers of 3 cores, 40 of 4 cores for stubs), with no echo run.

| `groups`, 30,000 | Tidemark | Pinot's rule |
| --- | --- | --- |
| The first queries | 13, 242 (480) | 11, a miss (10,932) |
| The others | 13, 237 (276) | 11, a miss (5,502) |

"A miss" means that over 1% were refused. Pinot's rule runs inside the same router, and did far worse than before. We did not find
whether the change or the machines caused that. So compare with its earlier 766 and 297: ours is 0.32 and **0.80** of those, and **not all complete**.

### Losing the busiest server

`groups` at 21,000 a second for 68 s, 1.4 million queries. The server with the most work was killed, paused and slowed 10x,
for 8 s each. The targets are no failed query, and a worst second within 2x of calm.

| | Calm seconds' p99 | Killed: not complete; worst second | Paused | Slowed | Violations |
| --- | --- | --- | --- | --- | --- |
| 67c6c90 | 39 to 144 | **737; a miss** | **1,318; a miss** | **787; a miss** | **3,065** |
| 4519b4d, checked with `--overload` | 49 to 162 | **204; 380** | **386; 940** | **253; 536** | **5** |

At 70% of three replicas' capacity, two would need 105% of theirs, so some refusals are to be expected. In the first run the p99 grew
for 3 to 5 s before any came, and the violations that the checker printed were all 429s. Both builds were calm within 2 s of each fault's end.
The second also missed 3 queries outside the faults.

**The 5 were a bug.** Just after the pause, two routers waited 2.6 s and reported segments missing as `server_failed`, though
a replica had no fault. The history was not kept, but a scenario gives the same symptom: that replica turns the request away as full, the retry meets
the paused server, and the full one is never asked again. 7d745ef asks it again. The same run on 87 new machines then had no violation and no partial answer. It refused 80, 71 and 67
queries, with worst seconds of 571, 222 and 286 against 55 to 115, and an echo of 8.6, 57. One run cannot show that something so rare is gone; the scenario is the better evidence.

## The whole headroom

At 9713bfe, on 248 machines: 3 members of 8 cores, 100 routers of 5, 120 of 6 with five stubs each, and 25 for load.

```sh
tidemark lab run --scale 9.1 --largest 4000000 --seed 77 --traffic-seed 11 --rate 300000 --changes 6000 --duration 90s --warmup 5s \
    --payload 256 --rows 3 --merge --unwatched 0.99 --shards 25 --outside-faults faults ...
```

That is 20 million segments, and a query reached 439 of them on 8.7 servers. The leader was killed at 25 s, 60 servers at 40 s
and all members at 58 s, each for 6 s. These were kills, not losses of power, and came within 0.1 s of the times given to the checker.

| | Target | Measured |
| --- | --- | --- |
| Complete | | 26,785,097 of 27,001,352, or 297,554 a second. None failed |
| Violations | 0 | **221,554**, all `unexplained` |
| Refusals outside the faults | 0 | **0.2 to 2% in every second** |
| p50, p99 | p99 within 1.2x of the echo's | 93, 1,768. The echo had 75, 887 before and 78, 2,994 after: **2.0x** or 0.6x, so not shown |
| Changes a second | 6,000 | **About 3,800** before the first fault. All 540,236 were kept, the last over a minute late |
| Lag | 2 s | p99 560, at most 1,042 |
| From the members' start | | Two ready in 7.9 s and the third in 10.7; routers fresh in 8.1 s |

The echo's fan-out was the reference fleet's 5.9 servers, with 64 bytes. Its first run overlapped the import, and in the second the
load itself left 1.9 s late at p99.

**The refusals are probably our own mistake.** We set `GOMAXPROCS=2`, expecting two loops, and got one. Routers counted 221,423 refusals for
overload, which leaves 131 violations that we did not identify. In one shard's history all 8,762 were for the loop's time. Four routers made 68% of
them, and the first, with 39%, was losing 1.6 cores to its host. They came at the same rate with and without faults. The run was not repeated with the default loops.

**The rate of changes may be the lab's limit.** `lab run` keeps at most 512 in flight, which at that rate is 135 ms for each, and its machine was losing 2.4
cores to its host. The leader used about 3 of its 8. To tell, we then ran `lab write --rate 6000 --writers 1500 --duration 30s`. It had printed
nothing after 75 s, probably still reading the placement, and we stopped it.

| Role | Cores, for each process | With the kernel and tunnel, for each machine | Peak resident |
| --- | --- | --- | --- |
| Router, at 3,000 queries a second | 0.75 | 2.5 | 1,237 MiB |
| Member | about 3 for the leader, 1 to 2 for the others | 2.6 on average | 1,961 MiB |
| Stub | 0.12 | 2.4 for five | 70 MiB |
| Load shard, at 12,000 a second | 1.1; shard 0, 2.1 | 2.6 | 779 MiB; shard 0, 3.2 GiB |

The import took 4 minutes, and 100 empty routers had all fetched a checkpoint in 40 s. `lab run` took 142 s to begin, about 100 of them to read the
placement, for which it allows 120. The check took 6 minutes on 8 cores, and all of the 26 GiB that it was allowed.

## The second attempt

This time writers wait for routers, routers had their default loops, and `lab run` kept up to 4,096 changes in flight. Members and stubs ran 0d19558, and routers, load and restarted nodes 3bc5867.
There were 247 machines, smaller than before to fit a budget: 3 members of 8 cores, 100 routers of 4, 120 of 4 with five stubs each, and 24 for load, of 4 but for shard 0.
The script had been rehearsed on one machine, with 2.2 million segments and the same faults. The import took 4 min 14 s. No TLS, and one run of each.

**The store alone kept up.** `--rate 3000 --changes 6000 --duration 25s --warmup 5s --unwatched 0.99 --traffic-seed 5`, from one machine:

| Queries | p50, p99 | Changes | To acknowledge: p50, p99 | Lag: p99, most | A member | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 74,838, all complete | 7.1, 42.6 | All 150,390, done within about 1 s of the last | 417, 4,528 | 101, 396 | 1,968 MiB | 0 |

The three members used 5.1 cores between them. The reference fleet's p99 at that rate was 20 ms, with 40 routers on other machines and under TLS, so the two are only roughly comparable.

**All at once it failed again, and by more.** The command was the first attempt's, with `--traffic-seed 12 --duration 95s --shards 24`.
The leader was killed at 50 s, 60 servers at 64 s and all members at 78 s, each for 6 s.

| Seconds | 5 to 50, no fault | 50 to 60 | 60 to 75 | 75 to 95 | Bare echo, just before |
| --- | --- | --- | --- | --- | --- |
| p50 | 250 | 453 | 251 | 1,011 | 65 |
| p99 | **8,478** | 10,132 | a miss | 10,280 | 291 |

| | Measured |
| --- | --- |
| Queries | 28,302,756 of 28,497,663 complete; 7,771 partial, 125,494 refused and 61,642 failed |
| Violations | **165,228**, all `unexplained` misses. No answer was wrong |
| Misses before any fault | **45,554**, or 0.34%, nearly all 429s. Eleven of the 100 routers had 90% of them, and 75 had none |
| Changes | All 570,688 were kept. To acknowledge: p50 6.1 s, **p99 103 s**, from the backlog of the faults |
| Lag | p99 340, at most 656 |
| From the members' start | Two had loaded the log in 8.3 and 9.4 s. The sequencer compared servers with their listings at 19 s |
| Peak resident, after the restart | 1.8 GiB; the leader 2.2 |

**The p99 does not measure the router alone.** The load left 9.3 s late at p99. Shard 0 sends a twenty-fourth of the queries beside every change, and it ran short of its 20,000 descriptors,
so we suspect it, but did not split the waits by shard. The echo carries 64 bytes and no changes, and its p50 of 65 ms shows that the tunnels were already near their limit.
The eleven routers were probably on the slowest machines; we kept no CPU figures. Also, 12,375 answers shared a run, so the shards' payloads were not all different.

What cost us time: a `lab run` that was started early gave up on the routers a few seconds before they were ready. And the check, with no `GOMEMLIMIT`, filled its 32 GiB and stalled. With 26 GiB it took 9.5 minutes.

## Next time

Give routers 6 cores or a real network. Send the changes from a machine that sends no queries. Record each machine's CPU, and run the echo with the payloads' sizes.
