# Where the manual disagreed with itself

A model that had not written the code listed every promise of a98e576's manual, and found 26 places where two pages disagreed. Each was settled by
making the vaguer page say what the exact one says. Where the stronger statement is the promise and the product falls short, the promise stays, and the gap is a [known issue](../README.md#known-issues).

| Subject | Settled as |
| --- | --- |
| A router with no version | It refuses, and names none. |
| When an answer is stale | From 10 s on, or once the log has moved past the router. |
| No version or id is issued twice | The promise stays without a condition. A wrong date at a restore is a bug, not an excuse. |
| Clocks | The five promises rest on rates alone. Progress, retention and the guard on a future boundary are dates by nature. |
| Progress, and a hybrid table's late rows | The promise stays. |
| The last copy is never unloaded | Unless a writer forces the segment onto external servers. |
| A `server` op is not questioned | Its state is not. Its labels are. |
| What `force` allows | Whatever would be refused as `needs_force`. |
| A partition outside the count | Refused, unless its segment is from before the count was lowered. |
| One id, one content | Replicas are told to load the same data, and digests check it. |
| Other replicas answer | Always when a server fails. Within a budget when engines fail the query itself. |
| An interrupted import | Shows none of its data. Its moves may have been made. |
| A 400 | Changes no placement, though it may make an empty version. |
| An old router, once new features are used | Is turned away, as if cut off. |
| The balancer in an upgrade | Stopped first, and started last. |
| Going back to an old build | Takes `--no-roll-forward`, on every page. |
| Two old disks | Members cannot detect them. Routers and servers can. The remedy is `recover`. |
| Most disks lost | `recover` with one left, and `restore` with none. |
| A server that restarts before it is marked down | It replies at once, but answers for no data that it lacks. |
| Linearizable reads | Those of placement. The cluster view is a report on nodes. |
| `affinity` | The same replica, while that is up and has room. |
| A reader's certificate | Serves for all that changes nothing. |
| Cutting a partition into pieces | Never under `strict_groups`. |
| Ready, and indexes | As many as could be started in 2 s. |
| Round trips | 2 s is what a connection needs. 200 ms is what promise 3 needs across a healing cut. Three seconds of silence is a member's test, not the meaning of "connected". |
| Limits of 1,024 | Bytes of UTF-8. |
