# How heat travels

**Problem.** The balancer must know where 600 servers' work goes, within seconds, among millions of segments. Measuring may
take 2% of a server's CPU. Heat is an estimate, so none of it may enter the log or delay a query.

```
request ends ─▶ Meter ─ a report each second ─▶ the sequencing member's ring ─▶ any member ─▶ balancer, top
```

## Choices

Only the right-hand designs were built. The sizes on the left are computed.

| Question | Not chosen | Chosen |
| --- | --- | --- |
| Who measures | Routers. They know a query's segments, but only a server knows how long a worker was held, and how many it has. | Package `dataserver`, so that stubs, sidecars and Go engines all do |
| What is sent | A counter for each segment read. A reference server has 11,000, and a request names 20 or more. | At most 128 samples, each for the same work |
| To whom | Every member, on the heartbeat. That survives an election, for three to five times the bytes, and a storage's look-ups would then hold up a heartbeat. | The sequencing member, in a message of its own. Earlier members skip a kind that they do not know. |
| What is kept | Sums. They would fix the balancer's stretches in the store. | Nine seconds of reports, still encoded, so that serving them is a copy |

A sample has only an id while the loop has it. Its partition and start are looked up once a second, on another goroutine, so
they are as of the replica's load.

Requests did not carry the client's name, only a hash. It now follows the ids, where earlier servers stop reading. With members,
a server or a router of abcc96d in the cluster, 40 of 40 queries were complete each time, and only that node's heat was missing.

## What it costs

On an idle AMD EPYC, `BenchmarkMeasuringASecond` takes 0.004% of a core at 300 requests a second, 0.012% at 3,000 and 0.08 to 0.10% at 30,000.
In `BenchmarkFleetSecond`, 600 busy servers send 865 KB a second. The member checks and keeps that in 5 to 6 ms, and the balancer decodes it in 5.

On a busy machine, a profile of 12 stubs with the reference work, at about 310 requests a second each, put 0.63 s of 420 s in measuring. That is 0.15% of a
core, and 0.04% of a server's four workers. It is 3% of the stub's own CPU, since a stub sleeps where an engine would work.
Their reports were 1.1 KB each.

## Refused work is rough

Two one-worker servers had every replica of a table, whose queries took about 25 ms:

| Queries a second | Workers wanted | Reported, done and refused | Queries refused | Refusals reported |
| --- | --- | --- | --- | --- |
| 100 | 2.5 | 3.1 | 20 a second | 35 |
| 300 | 7.4 | 5.5 | 213 | 119 |

A query that both replicas refuse counts twice, and one that a router refuses unsent does not count. Both errors leave the place
clearly hot, and both vanish as copies arrive, so routers were not made to report.

## The copies were not asked

We assumed that a router would use a copy as soon as it was online. On DuckDB, the copies of a hot week stood idle beside two
full servers. A leaf is planned on its [homes](aged-tables.md), the servers that have a quarter of its rows, so a copy of 8 segments
in 90 was found only after a refusal. A leaf now also marks the rows that have more replicas than their neighbours, and a query that
is a quarter such rows goes by their own replicas. A row that has only moved is not marked, so aged tables plan as before.

Stubs at 1.25 times two servers' capacity, with the newest 8 segments on four more servers; one run each, on a busy machine:

| | p50 | p99 | The first two are busy |
| --- | --- | --- | --- |
| Before | 477 ms | 841 ms | 97 and 100% |
| After | 34 ms | 82 ms | 39 and 47% |

[On DuckDB](sql-streams.md#a-hot-tenant), the balancer then ended all refusals with 12 or 13 copies, of a budget of 54. It copied only
the newest four days of the hot week, so the longer queries kept the tenant's own two servers 94 to 97% busy.
