# Slow links, old connections and failing engines

## The problem

Four faults left a server up in the store's eyes, and hurt queries that other replicas could have answered.

| Fault | What happened | Why |
| --- | --- | --- |
| One server's link gains 100 ms | A third to a half of queries stayed slow | A server's price had only what it said of itself. Hedges hid that until their budget ran low. |
| A segment's hosts lose power and return | A query on each idle connection was refused | The reset used up that replica's one try. |
| A query kills the engine's worker | Each engine ran it 16 times | `net/http` sent it again on every idle connection, unknown to the router. |
| An engine fails for a local reason | The client got 422 | The SQLite example answered 400 for every error of SQLite's, a full disk included. The SQL server blamed the statement even for a worker that exited as it started. |

## The rule

A router judges a server by how its own requests end, and only the router sends a query again. There is no health check to disagree with that.

**Links.** Every request ends in a frame that says how long the server had it, so the rest of the round trip is the link's.
Two round trips in turn that each spend 20 ms or more there add the lesser time to the server's price, and one quick one removes it.
After ten times that lag, or a second at most, one request tries the link again.

- Cancelled requests count too. Behind a slow link nearly all lose to their hedges, so the replies that queries use would teach little.
- The second trip must begin after the first has ended, so a pause at either end is no lag.
- It is a price and not a rest. A rest would take a third of the capacity from queries of a second each, to save them 100 ms.
- The lag does not fade as a report does. Every query would then use the link until the first slow reply came: by arithmetic, 1.6% of them with three servers.
- The hedge of the trying request is free. At ten requests a second, one hedge a second is more than the budget earns.

The alternatives were reasoned about, and not built. The 20 ms was not tuned.

**Connections.** [Two earlier fixes](bugs/connection-outlives-its-servers-power.md) guessed from a server's standing whether a failure deserved a second try.
The transport knows: either the connection was open before the request, or it was dialled for it. Only the first kind leaves the server as a last resort, once.
In an outage it is dials that fail, so nothing is added to one.

**Engines.** The sidecar sends each POST once. A broken connection is an engine's error, which the router retries within its budget. The sidecar also drops its idle connections then, so that an only replica's second try has a new one.

A rejection is still believed. To confirm it on a second replica would double the cost of every bad query, such as one that wants all the memory, and only the engine knows the kind of its error.
An engine that fails every query rests, table by table, as it did before. It leaves the placement only if it fails `/segments` too.

## Figures

All are from a 32-core host that was very busy with other work: its load average was 105 to 280. *Before* is the same build without the changes to the router and the sidecar, run at the same time.

| Measure | Before | After |
| --- | --- | --- |
| Three servers, 200 queries a second: over 80 ms, from 10 s after one link slowed (two runs) | 48%, 46% | 10%, 2% |
| Of 400 queries, those that asked the slow server | 70 | 0 |
| Times that each of two engines ran one fatal query | 16 | 1 |
| The router's cores at 3,000 small queries a second (three runs) | 0.37, 0.38, 0.35 | 0.36, 0.40, 0.35 |
| Its ms of CPU for a query whose 12 servers are all dead (three runs) | 2.5, 2.7, 2.7 | 2.3, 2.9, 2.7 |
| The worst p99 after 2,000 simulated troubles, over the usual | 1.98 | 1.98 |

In the first row, the p99 was already 75 to 81 ms before the link slowed. A request now costs two subtractions of times and a few loads more, which these runs cannot resolve.

### Drills

```sh
tidemark lab bench --scale 0.02 --routers 3 --rate 600 --changes 60 --server-flags "--work reference" --drill sick-servers --seed SEED
```

No run had a violation. **Bold** is a missed target.

| Seed | `server-link`: slow queries under the lag, and outside it | The server's share before, during and after | `servers-power`: refused | `fatal-query`: workers killed by 5 | `engine-fails`: refused |
| --- | --- | --- | --- | --- | --- |
| 9101, before | **38.7%**, 29.1% | 4.0, 4.5, 3.3% | **62** | **47** | **37** |
| 9101 | **14.1%**, 18.9% | 3.4, 0.4, 4.0% | 0 | 5 | **36** |
| 9101 again, to keep its history | 0.02%, 0.05% | 8.7, 0.2, 10.2% | 0 | 5 | **37** |
| 9202 | 0.05%, 0.07% | 7.0, 0.5, 6.0% | 0 | 5 | 0, and 1 partial |
| 9303 | 0.00%, 0.02% | 7.5, 0.6, 10.6% | 0 | **6** | 0 |
| 9404 | 0.00%, 0.00% | 1.9, 0.3, 9.0% | 0 | 5 | 0 |

- In the first run the host was so busy that the median query took 62 ms. More were slow outside the lag than under it.
- All 37 refusals were for one segment. The workload had taken one of its replicas offline and another's server down, so the failing engine had the only one. To refuse was right.
- The engine knew the fatal query by its bytes, and the workload often asks the same twice on one version. That is the likely cause of the sixth worker; it was not traced.

So the two drills of engines were wrong, and were changed. They now take no server down for maintenance, and each query has its own timeout, of 3 to 5 s, by which the engine tells it from its twin.
All four drills now count a partial answer as a miss too. These four runs went on at once:

| Seed | `server-link` | The server's share | `servers-power` | `fatal-query` | `engine-fails` |
| --- | --- | --- | --- | --- | --- |
| 9505, before | **3.5%**, 5.5% | 4.9, 5.5, 5.3% | **43** | **41** | 0 |
| 9505 | **2.9%**, 3.0% | 4.1, 0.2, 7.1% | 0 | 5 | 0 |
| 9606 | 0.15%, 1.5% | 6.6, 0.5, 5.6% | 0 | 5 | 0 |
| 9707 | 0.43%, 5.5% | 5.7, 0.4, 3.5% | 0 | 5 | 0 |

The miss again has as many slow queries outside the lag as under it, and the server was avoided. That points to the host, but no quiet one has been tried.
`engine-fails` passes without these changes too: routers already retried an engine's 500. What was wrong was engines that called their own fault the query's, which only their tests show.

## Limits

- A link that gains under 20 ms is not avoided. Nor is one that a table's zone, tier or affinity chooses, since those outrank any price.
- A server whose old connection broke is asked again only after the others. If those hold the request in their queues for the whole timeout, the query fails. A property test found that, and leaves it to a test of its own.
- A narrow link is not mended. With 500 kB/s for results of 50 kB, one run still had a p99 of 1.7 s in its first 20 s. It had 0.5 s before the fault.
- An SQL worker that crashes once it has opened its database still blames the statement, whatever the cause.
- The SQLite example can tell its errors apart only from Python 3.11.
- The first form of the slow link's test passed without the fix. With one query at a time, a server that loses to a hedge has also been silent, and rests. The fault needs other traffic.

## What an independent test found

A model that wrote none of this tried it on real processes, beside the last release, at a load average of about 60. It found no wrong answer, and two faults that the changes had made.

**A second try could meet another dying connection.** The sidecar closed its idle connections, but other queries left theirs idle before the router's retry came.
Now every request has a new connection for a second after one has broken. To repeat the request in the sidecar would double what a fatal query kills.
These are the queries refused in 20 s, with one replica and an engine that closes connections without notice:

| It closes after | Queries | Last release | Sent once | With new connections |
| --- | --- | --- | --- | --- |
| 20 ms idle | 1,025 | 0 | 0 | 0 |
| 5 ms idle | 4,030 | 0 | 0 | 0 |
| Each reply | 6,030 | 0 | 27, and 1 | 0, and 0 |

**Hedges had no budget when every server was far away.** At 30 ms, a request tries the link if its server has not been asked for 300 ms, which is common in a large cluster.
In simulated time, with half of 6,000 queries late, 3,000 were hedged where the budget allows 440. Now a hedge is free only if it is due before the reply could have crossed the lag, and 431 were hedged.

These had three servers, and one run each:

| Case | Last release | With lags |
| --- | --- | --- |
| Links of 30, 33 and 36 ms: median | 38 ms | 34 ms |
| The same: each server's share of the bytes | 35, 37, 27% | 85, 13, 1% |
| The first then gains 100 ms: queries over 80 ms | 43% | 0.4% |
| Queries of one segment, and one link of 100 ms: over 80 ms | 48% | 0% |
| Servers of the last release, and one link of 100 ms: over 80 ms | | 0% |
| Results of 1 MB on links of 30 MB/s: median and p99 | 67, 153 ms | 69, 176 ms |

So where all links lag, the nearest server gets nearly all the work while it has no queue.

A narrow link is avoided late, because the second round trip must begin after the first has ended, and so waits behind every result that is queued.
That shows each time in simulated time. On real processes it showed in neither of two runs, while the last release refused 49 queries in its one run.

| Changed test | Verdict |
| --- | --- |
| The engine drills take no server down | Sound. Only `server` ops went, and a refusal is right if the sick engine has the last replica. These drills no longer try the two together. |
| Their queries have distinct timeouts | As strict: the build before still loses 41 workers. The engine knows a query by its time left, so it counts repeats of the same bytes, and seldom a router's retries. |
| `TestAKeptConnectionThatDiesCostsNoQuery` runs on a cluster | Sound, since the retry is now the router's. But it sends one query at a time, and so missed the first fault above. |
| The property test leaves out endless queues beside an old connection | No older case was lost, but it hid an open bug, which now has a test and a row. |

## On a quiet machine

At 19ee6d1f, `tidemark lab bench --scale 0.05 --rate 1500 --drill server-link` with seeds 23998, 22015 and 28827 had a p99 over the whole run of 1.9, 2.2 and 3.6 ms.
`servers-power` had 2.4, 2.8 and 4.4 ms. No run had a refusal or a violation.

## Two limits that have gone

**The narrow link.** The second slow round trip need no longer begin after the first has ended. It counts if it spent 20 ms in transit after that. Replies that a pause held up
come together, so they still make no lag, while results on a narrow link come one by one. This was tested only in simulated time.

**The last resort.** A request's announced wait counted as time that it was expected to take, so it was retried after two thirds of the timeout and not one. Two such queues
in turn used all of it. A queue is one server's own, so it now puts off no retry. It does put off the blame. The property test no longer leaves the case out.
