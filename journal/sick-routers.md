# Sick and slow routers

**Problem.** A router failed `/readyz` only while it caught up or held queries. One that had lost its servers, had a stuck loop or had been given a bad certificate stayed in the load balancer,
and failed its share of the queries. And a hold that every router shared, as under a slow store, took them all out.

## When a router goes out

| Option | Outcome |
| --- | --- |
| Fail `/readyz` above some share of failed queries | Not built. Dead servers fail queries on every router, so all would go out. A router that is out also gets no queries to show that it is well. |
| Believe the store: a server that it lists as up is one that others reach | Not built. That is untrue in an outage of the store, for external servers, and when a firewall parts all routers from the servers. |
| The store compares routers, and allows so many out | Not built. It needs the store, which a router that has lost its network has lost too. |
| **Routers compare themselves with each other** | Chosen. The missing fact is whether another router would do better, and it can be asked for. |

A router checks what a query needs of it, and exchanges the result with up to six neighbours. It is out while it fails a check that at least half of those that it hears pass.
A neighbour that may go out itself does not count as passing. [The router's page](../router/README.md#readiness) lists the checks.

- **Half, and not one.** If one router of 40 alone reaches some server, the other 39 should not send it all their traffic.
- **A segment, and not a server.** A router that has lost one server answers from the other replicas. So a held query names a segment, and the check is whether any of its replicas is in reach.
- **Neighbours answer the same queries.** Gateways, and routers with other `--tables`, stand behind another load balancer. Sound plain routers must not empty the gateways' one.
- **Words go both ways on kept connections.** So a router that can only be called, or can open no new connection, still learns that the others are well.
- **A floor that cannot be written fails no check,** since no query waits for it. A router with no file descriptors takes no probe, which fails it with no rule.

A router that hears no neighbour stays in, unless it holds its queries. It cannot tell that from being the last one left, and then it must stay.
The checks do not find a path that takes a handshake and loses large packets. Overload takes no router out, since that would overload the next.

The first check of a gateway's DuckDB was `SELECT 1`, which the gateway's own reader refuses as not being text. So a gateway that had once refused a statement would have stayed out for good.
The test's wait for its return found that.

Neighbours at first called only the routers that a member had last named. So one that had lost the store as well was no longer called, heard nobody, and went back in.
That showed in one run of three on a very busy machine. A router that says that it is cut off is now kept.

## Ejecting a slow router

By default writers wait for a slow router, however long it needs. `--eject-routers-after` is the other design.

| Option | Outcome |
| --- | --- |
| The leader stops waiting, and leaves the router to its lease | Not built. If that router were then cut off, it would answer from its old version. |
| An order on the feed's session | Not built. It would queue behind the very backlog that is the trouble. |
| **An order to the router's own port** | Chosen. Writers go on only once its sessions have closed, so a lost order changes nothing, and the rule for acknowledging is untouched. |

The order names the version that writers wait for, so one that comes late is void.

## Results

`lab bench --scale 0.05 --routers 6 --rate 1500 --changes 60 --server-flags "--work reference" --drill sick-routers --seed N`. Each fault lasts 12 s, and a run has about 31,500 queries.
**The host was very busy:** the drills ran at a high priority, but at a load average of 230 to 760 on 32 cores, and shared its disk. Even with no fault in their way, the longest change took 0.2 to 20 s.

| Seed; load | `router-loses-servers`: out after, s | `routers-lose-servers`: out | `only-routers-left`: out; violations | `routers-far`: most out at once |
| --- | --- | --- | --- | --- |
| 4101; 379 | 1.69 | None | None; **11** | 2 of 6 |
| 4201; 253 | 1.62 | Not run | Not run | Not run |
| 4301; 391 | 1.51 | None | None; **4** | 3 |
| 4302; 352 | 1.56 | None | None; **195** | 2 |
| 4303; 739 | 1.44 | None | None; **54** | 3 |

Under `routers-far` they were out only after the fault, for under 0.8 s, once the first had recovered.

The two designs for one slow router follow. Ejection was after 2 s. Each cell has the median and the longest change in seconds, the incomplete queries, and the seconds until that router was out.

| Design | Seed; load | `router-cpu` | `router-narrow` | `router-far` |
| --- | --- | --- | --- | --- |
| Wait, with no check of CPU | 4103; 366 | 0.7, 8.8; 580; **5.7** | 2.6, 13.1; 0; never | 2.9, 15.2; 478; 5.8; **247 violations** |
| Wait, with that check after the others | 4201; 253 | 0.3, 5.7; 909; **5.7** | Not run | Not run |
| **Wait** | 4301; 391 | 0.3, 3.1; 0; 1.6 | 2.4, 14.9; 0; never | 2.8, 14.6; 450; 5.7 |
| | 4302; 352 | 0.2, 3.8; 105; 1.6 | 5.3, 41.0; 0; 9.6; **480 violations** | 2.9, 17.7; 800; 3.8, and from 5.7 |
| | 4303; 739 | 0.2, 4.5; 152; 1.1 | 2.7, 12.6; 0; never | 2.8, 14.1; 498; 5.7 |
| Eject, with no check of CPU | 4102; 226 | 0.8, 8.8; 693; 4.1 | 0.04, 2.8; 120; 3.3 | 0.06, 3.9; 172; 4.5 |
| **Eject** | 4401; 753 | 0.7, 6.7; 1; 1.0 | 0.1, 2.9; 105; 3.6 | 0.2, 4.9; 460; 5.6 |
| | 4402; 764 | 0.3, 4.8; 61; 1.0 | 0.09, 4.1; 118; 3.2 | 0.03, 3.4; 181; 4.4 |

**When to turn it on.** On a narrow link, ejection cuts the longest change from the length of the fault to 3 or 4 s, and costs about 115 refusals where waiting has none.
Behind a long round trip it gains as much and costs nothing, since that router refuses anyway. For a starved router it gains nothing.
So turn it on where routers' links can be slow, and a load balancer has others to use. It stays off because it narrows promise 3, and no target counts as met with it.

## What is missed

These were open at first. [The next section](#what-a-second-tester-found) says what became of them.

- **A long round trip does not fail `/readyz` within 2 s of the first held query.** The delay takes 2.6 s to build up, and the first holds end by themselves. In the one log that was read, they began at 1.9 s.
  The hold that lasted began at 4.0 s, and the router was out 1.7 s later.
- **A held router answers without a due change if it is then cut off.** That is seed 4302's 480 violations of promise 3. A change was acknowledged that the narrow link had yet to bring, and the router rightly held its queries.
  Then the whole store stalled, and every router's age passed 3.7 s. The slow one counted as cut off, and answered with an `age_ms` of 7 s, which was true. The lease has always ended so.
  It is [mended](held-through-an-outage.md).
- **`only-routers-left` fails the checker,** though it takes no router out. A few wide queries also time out for segments of the one server that runs, or get 429. No answer is wrong. The cause was not traced.
- Seed 4103's violations, as far as they were read, were 429s on other routers after the fault had ended. They were not traced.

## What a second tester found

The tester was a model, and had written none of this. The drills are those above, at load averages of 140 to 390.

**`only-routers-left` had three causes.**

| Build | Unexplained answers, by seed |
| --- | --- |
| As it was | 4302: 1. 4303: 0. 4101: 16. |
| Each held piece of a resting server looks for a replica | 4302: 0. 4101: 8. 4501: 12, and 16. 4502: 12. |
| **A broken connection also keeps its hedges' replies** | 4101: 0. 4502: 0. 4601: 0. 4501: **52**; those read were 429s. |

1. One held piece that had no sound replica kept its server's other pieces from trying. In a model of eight servers, 159 of 300 queries missed a sound server's segments, and none after the fix. The guess that this was all was wrong.
2. A router closes a connection that has been silent for 3 s, and then asks that server once more for segments with no other replica left. It did so for the whole request, and threw away what a sound replica had answered.
   A dump of the queries' requests showed it. The last resort now gets only the segments that need it.
3. **Open.** Each failing query keeps its connection for 5 s, so the load runs out of them and falls behind. In seed 4501 it then sent 2,492 queries in 250 ms, where 375 are due. The one server, which has its peers' work too, said that it was full.
   The refusals are true, but the checker excuses only a full server that had a fault. Neither it nor the load was changed.

Seed 4103's 429s under `router-far` did not return in eight runs, one of them of that seed. Their recording was not kept, so their cause is unknown.

**A long round trip** now takes a router out in time. Holds under 0.5 s apart count as one, and 1 s of them is a failed check, which the neighbours judge like any other. So a slow store still takes none out.
The router was out 5.0 to 5.2 s after the fault began in six runs, against 5.6 and 5.8 s. In the three that were read, that was 1.3 to 1.5 s after its first held query.
To shorten the 1.8 s that apply with no neighbours would have taken out a lone router that still answers.

**A router that alone was cut off from the store stayed in for good,** while its segments moved away and its queries failed. It reached every server, so it passed every check. That is now a check too.
It allows 1.4 s for the neighbours' lead, or the last routers to find a returning store would go out.

**A new leader did not count the last one's orders to eject.** An order can take 10 s over a slow link, so two routers of three could be out. A leader now ejects none for that long. To record each order in the log would cost a write while writers are stuck.

A router that hears no neighbour still stays in when it loses its servers: a lone one, and one beside routers of the last release. `tidemark_router_neighbours` shows that.
