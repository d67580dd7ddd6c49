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

## Ejecting a slow router

By default writers wait for a slow router, however long it needs. `--eject-routers-after` is the other design.

| Option | Outcome |
| --- | --- |
| The leader stops waiting, and leaves the router to its lease | Not built. If that router were then cut off, it would answer from its old version. |
| An order on the feed's session | Not built. It would queue behind the very backlog that is the trouble. |
| **An order to the router's own port** | Chosen. Writers go on only once its sessions have closed, so a lost order changes nothing, and the rule for acknowledging is untouched. |

The order names the version that writers wait for, so one that comes late is void.

## Results

`only-routers-left` takes no router out, but fails the checker: a few wide queries also time out for segments of the one server that runs, or get 429. No answer is wrong. The cause was not traced.
