# The balancer needed a certificate that could act as any node

**Found by** an independent, model-run test with real clients.

**How it showed.** With a `writer` certificate, `tidemark balance` ended with "lacks the node role". The `node` certificate that it needed can also join consensus, report holdings and query data servers.

**Cause.** Every feed session asked for the node role, because a follower can hold up writers and offer routers a checkpoint. The balancer does neither.

**Fix.** A follower that is transient, answers no queries and has no URL asks for its session as an *onlooker*, which needs only the writer role. The member holds it to that whatever its greeting says,
and adds `.onlooker` to its name, so that it cannot take a router's place in the status. The header comes before the upgrade, so a router with a writer's certificate still gets a 403 that names the role.
The chart has `balancer.tlsSecret`, which the manual's recipe sets.

**Considered.** A role of its own would need a new certificate in every cluster, and would have to include the writer's anyway.

**Tests.** `TestTheBalancerNeedsNoCertificateThatCanActAsANode` and `TestAWriterCannotFollowTheFeedAsARouter`.

**Cost.** Members of an earlier release ignore the header, so the balancer keeps its `node` certificate until they are upgraded. That certificate still works afterwards.
The chart cannot make a certificate, so a release with no `balancer.tlsSecret` still mounts the nodes'.
