# Named versions

## The problem

Each query took the router's latest version. A client that paged through a result could lose or repeat rows when a segment was replaced between two pages, and two panels of one dashboard could disagree.
The gateway refused REPEATABLE READ for the same reason. Routers could already rebuild a version for [20 s](retries-on-any-router.md), but an export takes longer, servers unload old copies after 30 s, and a router that has just started has no older version at all.

## The rule

A lease on version V keeps every sealed copy that the ledger says was unlisted after V. It can be taken while the grace period or another lease still keeps those copies. It is logged, and each sequencer times it afresh.

## Decisions

### One lease serves every later version

The first design had a lease for each version that was named. At 60 changes a second, dashboards that each name the current version would keep 18,000 of them in five minutes, and each would cost a version to grant and another to end.
That needs a limit, and so a refusal that one tenant could cause for all.

But a lease on V keeps all that a lease on any later version would. So the store grants nothing new while a lease at or below the version is under a minute old, and a new lease replaces those above it.
The record has about five entries under any load, and needs no limit. In the simulation, 20 named queries a second for 12 lengths of a lease make under 140 versions. A router reasons alike, so most named queries never reach the store.

The price is disk. A lease keeps copies of every table, also those that were both listed and unlisted after its version. [So it is capped, and narrows with age](what-leases-keep.md).

### The grace period closes the race with the first answer

Between a plain answer and the query that names its version, nothing must be unloaded.

| Option | For | Against |
| --- | --- | --- |
| Log the highest version whose copies may have gone, before each unload | Exact, also across an election | A write before unloads, in clusters that never name a version |
| Keep that number in the sequencer's memory | No write | An election must take every unleased version for gone. A range in the ledger does not say which version unlisted a copy, so the number would end some versions early. |
| Grant within two thirds of the grace period | No state. Users get one number, the 20 s that retries have. | It goes by the log's dates. It refuses older versions that happen to be whole. |

The third won. Servers time the grace period themselves, so the dates decide only whether to try. A leader whose date is wrong refuses a lease, or grants one whose queries are refused as incomplete. Neither gives a wrong answer, since an id never stands for other data.
`"version":"current"` takes the lease before the first answer, and so has no race.

### A late router asks for the difference

`BenchmarkReachingBackAnHour` in `internal/store/log/history` has the reference fleet at 60 changes a second. For its table of 400,000 segments:

| The version is | Sent | Router's memory | Router's time | Member's time |
| --- | --- | --- | --- | --- |
| 1 minute old | 0.02 MB | 0.6 MB | 1 to 2 ms | 8 to 17 ms |
| 5 minutes old | 0.09 MB | 2.2 MB | 5 to 7 ms | 60 to 78 ms |
| 59 minutes old | 0.81 MB | 11.2 MB | 38 to 60 ms | 745 to 869 ms |
| Of any age, as a checkpoint of the table | 11.2 MB | All of the table | | |

Times are of three runs on a shared machine, at load averages of 170 to 200. A checkpoint was the first plan, since followers already read those. It shares nothing with the current view, so a dozen versions would fill a router's budget, and 40 routers would fetch 450 MB for each.
So a member sends deltas that lead back from its head, and the router applies them to its own copy. The member's time follows the length of the log since the version, whatever the table. A member does two such reads at once.

Having every router keep undo records back to the oldest lease was not built. Routers hold no facts, and one that started later would still need the store.

### Growing segments are refused

To fix their rows, every engine would have to read a stream up to a given point, and all replicas would have to agree on that point. Progress is only a lower bound, and the data protocol has no upper one.
So a named query that matches a growing segment is refused, and no lease keeps a growing copy.

### Drains wait, but only for a last replica

Barring a drain for any leased copy would bar all drains in a cluster with dashboards, since every server always has some leaving copy. Ignoring leases would fail an export when a server is emptied and stopped, which is just what a drain says is safe.
The ledger cannot tell the two apart, because it does not say which other replicas were online then. So a drain reads the log since the oldest lease.

### `stale` is about the router

By the version's own age, every named answer would be stale after 10 s, and clients would learn to ignore the mark. So it keeps its meaning of a router that is cut off, and `named` says that later changes are left out.

## What went wrong

- The request for a way back first repeated its `table` parameter, which members refuse. Only a hybrid table on a late router asks for several. The simulated scenarios passed, and the test on real processes found it.
- A router first remembered for good that a version was gone. One refusal from a leader that had just been deposed would have ended a leased version on that router. It now remembers a refusal for half a second.

## What a second check found

A model that had written none of this tried it on real processes, at load averages of 100 to 380. 8,140 named answers were compared with the plain ones of their versions, across imports, reverts, trims, elections and wiped routers, and none differed.

| Finding | Cause | Now |
| --- | --- | --- |
| After a cut, `"current"` gave a version that lacked an earlier change, with an `age_ms` that denied it. | The version was settled before the lease came, and the age was read after. | It is settled once a lease serves it. That lease serves every later version, so settling early was never needed. |
| A server's restart made a leased version incomplete for good. | The ledger drops a silent server's entries once it has over 512. Under a lease that many are usual, and a copy with no entry is unloaded. | Leased entries are neither counted nor dropped. |
| An export lost its version while its client was slow. | It renewed the lease only as it asked for a piece. | Every named query renews by the clock. |
| Under REPEATABLE READ, `now()` moved, so a range such as the last hour did not repeat. | Each statement read the clock. | It stands still in such a transaction. |
| After three imports of 100,000 segments into another table, a new router answered none of 200 queries on old versions of a table with one segment, in 20 s each. | A member read the whole of every import for each version: 1 to 5 s for one. | It skips other tables' entries and switches, and takes 1 to 10 ms. All 399 versions were answered in 1.6 s. Skipping entries alone gained nothing, since the switch had the cost. |
| Those queries also starved recent versions: 5 of 5 were refused after 5 s. | Both kinds shared a router's eight rebuilds. | Each has eight. With only that and the skipping of entries, 605 of 605 recent ones were answered, at a median of 5 ms. |
| Refreshing one name 3,600 times under a lease took the leader from 5.5 to 21 ms of CPU a change. | Each change decoded every entry of its name. | It reads only those that it can alter: 3.7 to 5.3 ms. |
| With 50,000 leased copies on each of two servers, writes failed as `unconfirmed`. | A server asks about each copy four times a grace period. The leader weighed all their successors each time, ahead of that server's confirmations. | A leased copy is not weighed until its lease ends. With 100,000 on each, a small change took 7 ms at the median and under 0.3 s at worst. |
| No operator could end a lease. | | `tidemark end-leases`. Routers keep their own record until it runs out, since one refusal must not end a version, as above. |

Each figure is of one run. Three costs remain. An old version of an imported table still takes a member seconds, for each version and router, and a gateway asks for every table. A drain reads the same imports. And the leader reads the whole ledger about once a second.

### The end of a long lease

The weighing is only put off. We refreshed 20,000 segments ten times, 500 to a change, on two servers with a grace period of 12 s, and then ended the lease. Each question follows up to 200,000 successors.

| Try | Copies unloaded, of 200,000 | Small writes |
| --- | --- | --- |
| One look-up for each name, and one reading of a table's entries. Kept. | 98,304 in 50 s | All refused |
| Stop a question after 32,768 successors, with the latest copies first | 25,647 in 50 s | All refused |
| The same, and ignore the server's questions for a while after a costly one | Stuck at 1,574 | Some refused |
| The same, with the earliest first | Stuck at 1,237 | Some refused |
| The first try, and ignoring questions after a costly one | Stuck at 6,144 | Some refused |

We think that these stick because a revision hands the unloaded copies' successors on, which makes ranges of the other lists. A range then leads to the whole ledger, and an answer outlasts the server's session. That was not profiled, and the first try may meet it too.
A fix probably needs verdicts that last from one question to the next, and weighing that does not hold up a server's link. [That, and a cheaper revision, fixed it](overload.md#the-end-of-a-long-lease).

## Checks

The simulation's callers page through versions of any age on any router, under its faults. Its model reports any replica that is unloaded between a version and the end of its lease, and holds named answers to the same rows as the plain ones of that version.
Of 150 seeds, 51 read 895 pages, and none found a violation. With the check before an unload taken out, 8 of 10 seeds that paged failed.
The scenarios in `test/sim/named_test.go` fail if the unload ignores leases, the log is trimmed past one, a restore keeps one, or a lease is granted late.
