# The whole target, slowed down on one machine

## Problem

A run of [the whole target](where-the-time-goes.md) takes 220 machines. We wanted to try a build at that size first, on one.

`experiments/fleet/slowed.json` keeps the 3,000 servers, 20 million segments, five members, 1,000 changes a second and all seven faults. It has a tenth of the queries and ten times the work, so servers have the same load.
It has six routers, since each takes 1.3 GiB. It needs about 40 GiB of memory and 12 GB of disk.

```sh
tidemark lab fleet local experiments/fleet/slowed.json FOLDER whole --lead 20s
```

## The first run

At a0740e28, beside builds and stress tests that took over half of the 32 cores. **It shows safety under starvation, and nothing about waits.**

There was no violation in 3.8 million answers, 131,065 acknowledged changes and 293 million segments in receipts. About half of the queries missed, nearly all at overloaded routers, and 268,409 changes were never acknowledged.
The store did not work off its backlog. The import took 234 s.

## The second run

At 3f7bc583, with `--lead 35s`. The last tests of another job overlapped the import and the first two minutes. The machine was 86% busy when calm, so by the lab's rule the waits still measure it too.
There was no violation in 3.8 million answers and 400,672 acknowledged changes. The import took 183 s.

| Stretch | Queries missed | p50; p99; the echo's p99, ms | Changes a second | Their p50 |
| --- | --- | --- | --- | --- |
| Warm-up | 0 | 67; 276; 54 | 1,000 | 95 ms |
| A zone is lost | 5,116 | 48; missed; 42 | 928 | 75 ms |
| The leader dies | 0 | 56; 926; 37 | 1,007 | 148 ms |
| Routers restart | 0 | 50; 182; 31 | 997 | 34 ms |
| Servers restart | 21 | 77; 310; 42 | **486** | **22 s** |
| Servers lose power | 0 | 56; 371; 56 | 1,054 | 65 s |
| The store loses power | 4,896 | 25; missed; 54 | 16 | 55 s |
| The burst | 1,870 | 65; 382; 42 | 1,160 | 60 s |
| Between those | 5,743 | 67; 1,321; 48 | 905 | 245 ms |

**Every target on waits and refusals was missed.** What it says for a run on many machines:

- **Full servers are no longer the cause of refusals.** 17,646 queries were refused as overloaded, or 0.5%, and about 60 of those for a full server. The rest are put down to the six routers, on a machine with no cores to spare. The scene differs from the 220 machines', so this is no measure of one change.
- **Restarting servers halve the store's pace.** Their backlog lasted to the end, and 147 changes were never acknowledged, since their base had left the log. Each restart here is of 50 stubs, against 14 there. [The cause](#why-restarting-servers-slowed-the-store) is below.
- **The burst ran at 1,160 changes a second,** against 580 on 220 machines. Some of those were the backlog's, with one op each, so it is not shown to keep up.

## Why restarting servers slowed the store

`experiments/fleet/restarts.json` has only that event, with three members and almost no queries. With ten million segments it gave 331 changes a second and a p50 of 32 s.

A change took 1.7 to 1.8 s to commit, of which 0.08 was for servers and 0.007 for the append. The rest was the line for the sequencer's one builder, which ran for under 1 s in 8.
In four of six goroutine dumps it stood at the roster's lock.

| Cause | Now |
| --- | --- |
| A ticket's [outcome](burst.md#causes) fell when any server came or went. At 75 restarts a second, almost none lasted until its change was built. | It rests on the ticket's own servers. |
| A ticket that named a server which was away had no outcome at all. Up to a quarter of the servers were away. | An outcome has an answer for each load, and falls when such a server returns. |
| With no outcome, the builder took the lock for each question about each replica. | It takes a new outcome, in one hold. |
| Each new session read all 3,000 servers under the lock, to add up the audits' budgets. So did each request to leave. Together they were most of the turns' CPU. | The roster lists the audits under way, and notes when a server was last overdue. |

These went in together, so none has a figure of its own. The runs below have one million segments, and are in the order in which they were made. The leader had four cores, which other work shared.
The later build also has [the fixes for a burst](burst.md#twenty-million-segments).

| Build | The machine's load average | Changes a second | Their p50; p99 | p50 before the restarts |
| --- | --- | --- | --- | --- |
| Before | 290 | 772 | 7.6 s; 15.8 s | 483 ms |
| After | 195 | 994 | 38 ms; 393 ms | 35 ms |
| Before | 210 | 997 | 47 ms; 577 ms | 44 ms |
| After | 125 | 994 | 30 ms; 631 ms | 33 ms |

**The table does not show the gain,** since the load differed more than the builds. The old build collapses only on a starved leader, where each wait for the lock also waits for a core.
On 220 machines it held 999 changes a second through the same event. The better evidence is the count of holds, which a test now keeps at one or none for a small change.
In a trace of 3 s after the fix, at ten million segments, the builder waited 0.3 s for the lock and 1.6 s for work.

### A second reading

A model that had not written the change looked for a loss or a wrong listing in it, and found none.

- **The main doubt** was a delta that is made ahead, and now outlasts the death of a server outside its ticket. But a version that changes any server of the draft has it worked out again. So does every drain or retirement, and the parts of a large one order no loads.
- **Outcomes are now compared with the answers under the lock,** while servers are wiped and leaders change at random.
- **The tests had gaps.** That of a closed link had stopped taking a small change's path. The sequencer's fake outcomes never stood without a confirmation, and had no digests. Nothing ended a term before the roster noticed. Each now has a test that fails without its rule.

The lab's combined run had 12 servers and a balancer, on six cores of a machine with a load average of 120 to 310. The last four had only kills, wipes, pauses and stalls, on one seed.

| Build | Faults | Violations | Checked again with `--recovery 20s` |
| --- | --- | --- | --- |
| After, with invariants and every order gathered | 71, of every kind | 0 | |
| After, with invariants | 82 | 1,278 `unexplained` | 0 |
| Before | 82 | 1,273 `unexplained`, 1 `durable` | 1 `unexplained` |
| After | 82 | 421 `unexplained` | 1 `unexplained`, a refusal for load |
| After, at the lowest load | 82 | 188 `unexplained` | 0 |

**Those four runs failed, on both builds.** In the cases that we traced, a wiped or killed server took over 5 s of a working store to be listed rightly. The `durable` one was a server that stayed down after a writer declared it up.
No answer was wrong and no copy was lost. We put the delay down to the starved machine, and had no quiet one to repeat the runs on.
The simulation passed 300 generated seeds, and 8 more runs with the race detector and every order gathered.

We then ran that seed on an idle machine, three times for each build in turn:

```sh
tidemark lab bench --scale 0.005 --servers 12 --rate 200 --changes 30 --faults 70 --fault-kinds kill,wipe,pause --duration 100s --seed 8 --store-flags --grace=11s
```

98b68503 had no violation in any. c1d96494 had none in two, and 216 `unexplained` in the third. The four that we saw named one segment as missing (`not_held`), though its replica's server had no fault then.
That run's history was not kept, so it is not traced, and we know of no change that would have fixed it.

### Wrong guesses

- **Audits.** Each scans the whole placement, and they ran back to back. But that was an eighth of the leader's CPU, and holds no lock.
- **Heirs and runs in the ledger** did not show in the profiles.
- **Three runs after the fix were no faster,** at 190 to 300 changes a second. In one the leader was starved and then replaced. In two it was idle, and the lab's writer had too little CPU to send: 0.17 of a core, where we measured it.
- **A backlog need not drain at 1,000 a second.** On 220 machines, one after an outage drained at 2,400 to 5,000 between stalls. We put the earlier pace down to this machine's want of cores, and did not trace it.
