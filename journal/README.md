# Journal

Each entry records one design decision: the problem, the options tried with their numbers, and why one was chosen. Figures and paths are
as they were at the time. [The manual](../docs/README.md) describes the product as it is now.

The figures of [the first release](first-release.md), [the second](second-release.md) and [the third](third-release.md) are kept whole, for comparison.

## Snapshots

- [The snapshot's structure](snapshot-structure.md): which data structure holds the placement, against four others.
- [Leaf layout](leaf-layout.md): how a segment is packed into a few dozen bytes.
- [Branches and leaves as two types](branches.md): why a tree's branches and leaves are separate types.
- [Lazy indexes](lazy-indexes.md): indexes that are built on first use, and survive changes.
- [The digest](digest.md): how a router notices that its copy differs from the store's.
- [Many tables, and many partitions](many-tables.md): keeping costs flat with very many tables or partitions.
- [A segment's identity](segment-identity.md): when a segment is other data, and what `content` and `uri` cost.

## Plans

- [What a plan costs](planning-cost.md): what makes a plan cheap.
- [Replica choice](replica-choice.md): asking few servers without making any of them hot.
- [A cheaper search for few servers](few-servers.md): the search for few servers on tables without replica groups.
- [Planning on a table whose segments have moved](aged-tables.md): planning once many single replicas have moved.
- [Planning as the table grows](table-size.md): whether a query costs more on a larger table.
- [A whole table within 2 ms](whole-tables.md): planning 400,000 segments just after a change.
- [Planning again, and sending a whole table](kept-ids.md): making retries and whole-table requests cheap.
- [Required zones, affinity and canaries](steering.md): required zones, affinity and canaries.
- [Changing a table's partitioning](partition-changes.md): finding a key's older rows after the partition count changes.
- [Keys as their producers place them](producers-keys.md): Pinot's hidden options, librdkafka, typed keys and Java's case folding.
- [Hybrid tables](hybrid-tables.md): splitting a query between a batch table and a live one.

## The query path

- [The query path](query-path.md): why queries run on event loops.
- [The HTTP front and JSON](http-front.md): reading HTTP and JSON cheaply.
- [Real clients, proxies and slow readers](real-clients.md): keeping Java, chunked bodies and proxies on the fast path.
- [Writes to servers](write-queue.md): sharing writes to a server between queries.
- [One path for real queries](payloads.md): carrying real payloads and results on the same path.
- [Merging rows](merging-rows.md): a merge that is exact, and does not depend on the order of replies.
- [Counting each segment once](counting-once.md): counting each segment once through retries and hedges.
- [Choosing replicas when servers take time](timed-choice.md): choosing replicas by expected time, against other systems' rules.
- [A server's queue, and saying that it is full](server-queue.md): the order of a server's queue, and when it refuses.
- [Overload and hedging](overload-and-hedging.md): the first rules for refusing and hedging, since replaced.
- [Fair admission at a router](fair-admission.md): refusing only the table or client that overloads a router.
- [A few rules for overload](few-rules.md): one fair queue at both ends, and what each mechanism gains.
- [A smaller query path](smaller-query-path.md): what each remaining mechanism gains, and what was deleted.
- [Servers of unlike speeds](unlike-servers.md): refusals that routers brought on themselves.
- [Crowds](crowds.md): identical queries share one run, and stay as fresh as any other.
- [The cost of refusing](cost-of-refusing.md): why a router past its peak must slow its clients.
- [What a route costs](route-cost.md): making `/v1/route` cheap.
- [The router's own cost, with payloads](router-cost.md): where a router's time goes once queries have payloads.
- [A router's spare memory](router-memory.md): bounding a router's spare heap.
- [What changes cost a query](changes-and-the-tail.md): how much changes add to a query's p99.
- [Ready means warm](ready-means-warm.md): why a router connects and builds indexes before it is ready.

## The feed

- [What we take from other delta feeds](delta-feeds.md): what other systems' feeds taught us.
- [Freshness is proved from the time of asking](freshness-proof.md): how a router knows its age without comparing clocks.
- [Pacing the feed](feed-pacing.md): batching deltas, and keeping bulk work away from queries.
- [Sending followers fewer bytes](excerpts.md): sending a follower only its tables, compressed.
- [Routers hand checkpoints to each other](stampede-control.md): many empty routers, one fetch from the store.
- [Retries on any router](retries-on-any-router.md): rebuilding recent versions, so that retries pass a load balancer.
- [What an outage of the store cost queries](outage-stampede.md): why an outage of the store slowed queries.
- [Keeping old routers from misreading](editions.md): refusing a change that a connected node would not understand.
- [Protobuf against the hand-written control codecs](control-codecs.md): protobuf against the hand-written codecs.

## The store

- [The log in etcd](log-in-etcd.md): fitting a fast log and large changes into etcd.
- [Sequencing changes](sequencing.md): checking and ordering thousands of changes a second.
- [When a change is acknowledged](acknowledging.md): what a writer's reply waits for.
- [One writer beside another's trouble](neighbours.md): keeping one writer's trouble from delaying another.
- [Keeping the name index off the commit path](names-off-the-path.md): building the name index without holding up changes.
- [Reaching old versions](old-versions.md): serving any version in the log within a member's memory.
- [Importing a placement](import.md): checking and committing millions of lines.
- [Judging reverts and imports against the true head](true-head.md): reverts and imports that race with writers.
- [A table's generations](generations.md): staging a large import or revert, and switching in one version.
- [One budget for a member's reads](read-budget.md): bounding the memory of reads that come together.
- [A member in 2 GiB](member-memory.md): where a member's memory goes at 20 million segments.
- [Checkpoints in members' files](checkpoints-in-files.md): why checkpoints left etcd.
- [A store that nobody watches](unattended.md): a store that does not fill up or fail in silence.
- [Election timings](election-timings.md): how soon a silent leader is replaced.
- [A member returns with an empty or old disk](safe-return.md): why a member with an old disk cannot lose a change.
- [A store that restarts under its fleet](store-restart.md): restarting the store while its fleet waits.
- [Restore and recovery](restore.md): restoring without reusing a version or an id.
- [Changing the members of a running store](changing-members.md): adding and removing members while changes go on.

## Servers and engines

- [Growing segments](growing-segments.md): how the flag is stored, and what its open range got wrong in hybrid tables and the balancer.
- [Lagging replicas](lagging-replicas.md): three things that a plain comparison of progress gets wrong.
- [Loading and unloading safely](load-and-unload.md): keeping a replica for as long as a router may ask for it.
- [When a copy may be given up](last-copy.md): the one rule for giving up a copy.
- [Deciding that a server is down](liveness.md): when a silent server is marked down.
- [Comparing a server with its listing](reconciling.md): finding what a returning server has lost.
- [The sidecar](sidecar.md): keeping the promises for an engine in another process.
- [The example engines](example-engines.md): which engines the examples use, and why.

## Placing replicas

- [Following the load](following-load.md): which segments get extra replicas, where, and for how long.
- [Moving or copying](moving-or-copying.md): extra copies against moves, and against Pinot's, Druid's and PD's rules.
- [How heat travels](how-heat-travels.md): samples from servers to the balancer, and what they cost.
- [Constraints, then one price](one-price.md): how the balancer chooses a server.
- [Picking a new segment's servers](picking-servers.md): where a segment's size is kept, and how the store picks.
- [Balancing with no state of its own](balancing.md): a balancer that is safe to kill, and to run twice.

## Operating

- [Retention that cannot be misled](retention.md): dropping old segments despite wrong clocks and units.
- [Importing from Pinot](pinot-import.md): streaming Pinot's large documents.
- [Routing as Pinot's broker does](pinot-broker.md): which of Pinot's files say what a broker would route to.
- [The first start on Kubernetes](first-start-on-kubernetes.md): telling a new store from lost disks with no `init`.
- [Metrics by name, spans, and the status page's searches](metrics-and-spans.md): bounding labels, spans and searches.

## Testing and measuring

- [The baseline](baseline.md): the commit that later figures are compared with.
- [A workload that is a function, and changes that follow the cluster](workload.md): how the generated fleet and its traffic are made.
- [Timing queries in an open loop](open-loop-timing.md): a load generator that adds little and hides nothing.
- [Checking histories](checker.md): judging the promises from outside.
- [Checking what operators do](checking-operators.md): checking reverts, drains, imports and last copies.
- [Checking features together](features-together.md): why fault runs missed three wrong answers, and the rules that find them.
- [Checking every answer from a stream](live-dashboard.md): an exact check where no single result is the right one.
- [The stub's answer path, receipts and disk](receipts.md): recording what servers were really asked.
- [A local cluster that tests can trust](local-cluster.md): running many clusters on one machine.
- [Cutting traffic without root](cutting-traffic.md): silent network faults without root.
- [Separate machines](separate-machines.md): real partitions, power losses and clock jumps.
- [The whole headroom](whole-headroom.md): 300,000 queries a second on 248 machines, and replica choice at full rate.
- [Runs that the manual no longer lists](earlier-runs.md): placement on real processes, and the store at the second release.
- [What still grew in the soak](soak.md): finding what still grew in a long run.
- [A search for code to delete](tidying.md): how we looked for dead and repeated code, and what stayed.
