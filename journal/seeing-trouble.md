# Seeing slow queries, frozen tables and full disks

A trial by a model acting as a new user found three blind spots. A slow query could not be explained or stopped. A table that had
stopped at 3.2 of 8.8 million rows looked healthy. Its cause, full disks, was only in logs.
The options below were compared by reasoning, and only the chosen ones were built.

## Running queries

| Option | Cost to an ordinary query |
| --- | --- |
| One map for the router | A lock that all loops share, twice |
| Walk each loop's heap of timers | None, but a job that is planned or merged beside its loop is in no heap, and those are the slow ones |
| **A slice of live jobs for each loop, read on that loop** | An append and a swap |

An id is still made only when something needs it: the answer, or a listing. A job that is beside its loop cannot be touched, so a cancel
looks again every 5 ms. A flag for the step to read would have put cancelling into every step. So a long merge ends before its cancel is seen.

A cancelled leader's joiners start again, as they do when any leader ends unanswered. `cancelled` is a 422, since proxies retry a 503.

## Slow queries

A record is made after the fact, from what a job has anyway, so a quick query pays one comparison. Slow queries have a ring of their own: in one ring with
incomplete answers, a slow minute would push those out. A record has the eight slowest requests, since a query may make thousands.

A statement's parts carry its id in `X-Request-Id`. So the gateway needs no timings in its router's answers, and `why` finds the parts' servers and missing segments
with the code that it had. Statements pay for a map and a lock; they already take several, and a hop over HTTP.

Records have no SQL, as those of incomplete answers have no payload. That costs operators something: they see tables and a client, and must get the text from that client.

PostgreSQL's process ids counted from 1 on each gateway. Behind a balancer, `pg_cancel_backend(5)` would then stop a stranger's statement. They are now random.

## A tenant's own statements

At first tenants got no list. Two tokens with one `sub` may give different tables, so a list by `sub` would show one the other's table names.

| Whose is a statement? | Why it lost or won |
| --- | --- |
| Its token's | Tokens are short, so a renewal would lose the statements that are worth cancelling. |
| Its `sub`'s, with names filtered for each reader | A narrow token would still see a wide one's timings, and could cancel its work. |
| **That of any token with the same `sub` and `tables`** | One comparison, and nothing to filter. |

A tenant is shown statements, and not their parts. A part's record has servers' queues, and says whether an identical query, perhaps another tenant's, shared its run.
A token that hides rows gets only the total, as in its answers. Even the running phase is withheld, since asking often would time it.
A gateway with no tokens refuses both calls on its SQL port. Its clients are all one, so a reader's certificate would have gained a writer's right to cancel.

The test's streamed statement found a fault that operators had too: once cancelled, it told a filtered tenant that "some of the table's segments could not be read".

## EXPLAIN

It asks the router for each part's route, so its counts come from the code that prunes. A first version also ran subqueries, on the guess that
`ts > (SELECT max(ts) ...)` is pruned by the subquery's value. It is not: such a statement read 12 of 12 segments. So EXPLAIN runs nothing, and a test compares
its counts with a run's.

## Tables that are behind

`sync`'s marks already had a time and a cause, but only `status` and answers read them. The store now judges them too, for the page and a metric.
For a stream the fact was also there: its furthest replica's progress. That alone missed a dead producer, as a trial on real processes showed: a SQL server tells the store
how far it has read, and keeps the producer's time for answers. So a stream on which every replica warns is listed too, with its time only in the warning's words.

A router's own answers at first said nothing of marks. They now have `behind`, by the same judge as SQL's.

| Option | Cost for a table that is current |
| --- | --- |
| Decode the mark for each answer, as a gateway does | Not measured. It parses JSON and allocates, twice if the lease is in another table. |
| Judge every table each second, beside the loops | One atomic load. But the work grows with the number of tables, and an answer at the mark's version could lack it. Not built. |
| Look up the settings, and keep decoded marks by their text on each loop | 183 ns with no mark, and 374 ns for a watched table |
| **The same, after a test for no mark** | 53 to 82 ns, and 308 to 326 ns. Neither locks or allocates. |

The figures are from `go test ./router -run '^$' -bench JudgingACurrent`, on a very busy machine.
Two things stay unsaid there. A stream's stall is known to the store's leader and not to routers, so it shows only as an old `progress`.
And a router whose `--tables` leave out the table with a watcher's lease cannot tell that the watcher has stopped. A gateway asks the store, which a loop cannot wait for.

## Free disk

Three numbers end each beat, where an earlier member skips them. A server that says nothing is treated as before. Ranking it below those with room
would send every new segment to the first server of a rolling upgrade. A reading that says low stands until another replaces it.

The default limit is a tenth of the disk, up to 2 GiB. A share alone calls a shared 250 GB disk with 18 GB free low, and so would stop the balancer on many laptops.
The balancer first took a low server for a suspect one. But a load on a suspect server counts as hung, so a repair onto a low disk was reported as stuck while it loaded.
The limit does not know the size of what is on its way, so one large load can pass it. The balancer moves nothing off a low server.

The alert compares two series that the leader exports for only 1,000 servers. Those that are low now come before those that merely have offline replicas, or a large fleet's alert could stay silent.
A first test of the balancer on real processes could not fail, since its table had no `replicas` and so was never moved. Its second half, in which the server has room and must be filled, showed that.
