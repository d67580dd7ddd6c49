# A few rules for overload

**Problem.** Replica choice and admission had grown one mechanism for each fault, and the mechanisms had begun to cause faults.
After a hang, an idle cluster refused queries. One slow query got dozens of quick ones refused. A flood under ever new
`client` names had a quiet table refused. One client's errors spent a table's retries, and one table's errors rested servers for all.
A new router never cut a query that could not finish whole. Each is now a test that failed at abcc96d, in `test/choice`,
`scatter/blame_test.go`, `scatter/split_test.go` and `internal/query/backlog`. [The manual](../scatter/README.md) has the five rules that came of it.

Figures are simulated with `experiments/choice` at 104b97c, seed 77, one run each. Runs differ by about 3%, and by 3x where servers are 100% busy.

## Decisions

**One fair queue.** The router's queue (`internal/query/fair`) now orders servers' workers too, in place of three deferrals and a search for
bystanders. Two flaws showed when it moved. Each new name began with a credit, so a stream of new names starved a known client for ever: a name's
first query now goes to one shared account. And a hung table ran up a minute of debt, which is now capped at 250 ms. A credit of 2 ms
suits a router. At a server, 20 ms took quiet tables' p99 beside a flood from 25–34 ms to 18–22, together with refusing the largest first.
The final build has 23–27, against 8 in calm and 281 to 1,643 at abcc96d.

**A server refuses by Little's law.** It knows how long a table's oldest request has waited, and how many have left since it came. That gives a
newcomer's wait with no estimate of cost. It refuses on arrival and never drops what it took, since a query's other requests have not yet run then.
The clock of waits moves only as workers are handed out, so a quiet table that waits for another's long request is not blamed. That left a hung
engine's queue unbounded, and it took over 2 s to drain, so a table that holds workers while nothing moves counts as late too.

| 30 servers that can take about 9,000 a second, offered 14,000 | Not answered in 3 s |
| --- | --- |
| abcc96d, whose routers refuse the largest queries on an estimate | 1,032 |
| Servers refuse all sizes alike | 4,820 |
| The largest first | 2,282 to 2,698 |
| And larger pieces behind a long queue (kept) | 1,994 |

So waiting until a wait has been seen has a price. Complete answers a second were the same, 12,900 against 12,600, and 16,100 against 16,400 at 28,000.

**An error is blamed once a retry has answered.** Only that tells a bad replica from a bad query. Nothing has to escalate from one table to the
whole server: each table finds out by one error of its own. Retries that repeat no work left the budget, so it has no debt and nothing to settle.

**A request is cut while it runs.** A router that knows nothing cannot cut on a guess, since on some engines each piece takes as long as
the whole. So a late request gets a probe of one segment beside it, and is cut if that is four times as quick.

**Long requests leave a worker.** To stop one of them would waste its work, so the first short request still waits for one to end.

## What each part gains

p99 in ms with one part taken out. The second column is `choice place --scale 0.25 --routers 20 --settle 30s --rate 40000 --warmup 1s --duration 2s --choice RULE tidemark`.

| | `groups` as placed, 27,000 a second | 4% more replicas, the median server 80% busy |
| --- | --- | --- |
| All | 13.8 | 18.9 |
| No pieces | 60.7 | 56.5 |
| No hedges | 80.8 | 26.3 |
| Servers' reports ignored | 14.7 | 36.7 |
| No moves | 14.4 | 25.9 |
| Small queries do not overtake | 35.2 | 17.2 |
| The oracle | | 12.9 |

We expected to remove moves. They gain 4% with three replicas, and 27% once hot data has many. Nothing was refused in these runs.

These went, and abcc96d has them. Each was taken out of that build by itself, at 110,000 a second with 2.7% more replicas:

| p99, ms | Servers order their work | First come, first served |
| --- | --- | --- |
| All | 21.6 | 24.7 |
| No worker left spare | 21.4 | 27.2 |
| No larger pieces on busy servers | 20.3 | 23.9 |
| Large queries do not give way in the router | 23.7 | 61.1 |

Giving way did a server's job from outside. Every server of package `dataserver` orders its work, and stubs under `--work` now do by default.
**One that does not order it is worse off near its capacity:** with `in-order=true` the p99 is 13.7 at 15,000 a second as before, but 121 at 27,000 against 23.

## The five models of work

p99 in ms at 15,000 a second: now; abcc96d; the oracle now. At abcc96d the stubs were in order. Ordered, its `reference` had 13.7 and 7.3.

| | `groups` | `spread` |
| --- | --- | --- |
| `reference` | 12.2; 13.8; 11.6 | 7.1; 7.4; 6.2 |
| `heavy-tail` | 22.9; 23.8; 21.1 | 27.2; 30.2; 19.3 |
| `flat-cost` | 8.2; 7.8; 6.6 | 12.6; 11.4; 9.2 |
| `mixed` | 4.6; 4.5; 2.7 | 6.4; 6.4; 4.1 |
| `shared` | 13.5; 13.6; 13.3 | 7.1; 7.3; 6.1 |

`flat-cost` is worse, with up to 9% more work: three slow requests of one query pass for a sign that segments matter. Asking for three times
the estimate and not twice gave 8.1 and 11.9 there, but 25.1 and 29.5 on `heavy-tail`. At 30,000 on `groups`, where three servers are full,
two runs gave 20 and 66 with 2 and 18 refused, against 18.5 and 3 for abcc96d on ordered servers.

**Pinot's servers spread a request over threads,** which our copy of its hybrid score did not have. On `groups` at 15,000 a second:

| p99, ms | With pauses | Without |
| --- | --- | --- |
| Tidemark | 12.2 | 11.9 |
| Pinot, 2 threads; 4 threads | 86; 83 | 45; 43 |
| Pinot, 4 threads and our hedges: the strongest | 24.6 | 23.9 |

Its median is lower than ours, 1.0 against 1.6, because the model spreads a request's fixed cost over the threads too.

## What 2,000 seeded troubles found

`experiments/choice/recovery_test.go` draws up to three of hangs, slowness, pauses, kills, floods, odd costs, false reports and errors. From 2 s
after their end, no query may miss, the median must be within 1.5x of calm, and the p95 and p99 within 2x. At first 42 failed, without the bar on the p99.

- Routers divided a request's time by its server's pace, which is measured against their estimate. After false reports the two stayed ten times off
  together. We had thought that keeping a quarter of the raw time anchored them. Routers no longer divide.
- A server's usual wait faded only with arrivals, and routers sent it none. We took this for a fault of the learnt costs, and tuned those for too long.
- A cost that had become flat could not grow its other term again.
- After the deletions under [Size](#size), story 282 refused a query 2.2 s after a flood on paused servers. The flood's requests arrive all at once
  as the pause ends, before any is seen to wait, so only the limit of 4,096 a table held. Each server took over 5,000, and the last needed 2.5 s for them.
  With a limit of 2,048 it needs 1.5 s. The price is that a burst of more than 2,048 tiny requests is refused sooner.
  Before the deletions it needed 1.8 s, and still did without the usual wait, the memory of full servers, the begun query's wait and the two kinds of rest.
  We suspect that pieces are now held while every replica rests, but did not isolate that. Not racing a request on a resting server made it worse: over 4 s.

### The bar on the p99

The p99 of a story is about two queries, so we took its 18 misses for chance. They were not: of 982 runs with no trouble, none misses.
In the 18, too much of a learnt cost had stayed in its fixed term, 1 to 2.6 ms where the truth is 0.6, so large queries went uncut or in few pieces.
Each request moved the terms by a fixed weight, and a kind has only a few requests in 2 s. A two-term Kalman filter (`choice/correct.go`) replaces
those steps and the rule for three slow requests.

| Tried | Result |
| --- | --- |
| A filter on the terms themselves, which forgets with time | 0 to 11 of 982 miss, but only because the calm p99 rose from 6.4 ms to 7.4–9.3 |
| On their logarithms, forgetting with time | 1 to 6 of 163 miss, where 15 did |
| Forgetting on a surprise, and not with time | The mean p99 after a trouble falls from 8.2 ms to 7.6. With no trouble it is 7.0 |
| And a slow large request is put down to its segments | 7.0. Of all 2,000, 4 miss, and one freak moves a settled cost by half |
| And a surprise counts by the inverse square of the requests lately seen | 2 miss. In both a probe was due, but the query did not seem worth cutting, so none was sent |
| And a probe goes by a request's whole time (kept) | None misses, and the worst is 1.81x |

The constants were chosen on these seeds. **Of the next 2,000 seeds one misses, at 2.02x.** A kind that has had no large request since the trouble has nothing to learn from.
The price is more work, and 30 more lines. These are `choice simulate --scale 0.25 --routers 10 --rate 3750`, one run each, as p99 in ms and (work over the least):

| | Before | After |
| --- | --- | --- |
| `reference`: `groups`; `spread` | 10.2 (1.11); 6.7 (1.04) | 10.0 (1.13); 6.1 (1.06) |
| `heavy-tail`: `groups`; `spread` | 21.6 (0.95); 25.0 (1.15) | 19.6 (1.02); 24.6 (1.20) |
| `shared`, `groups` | 10.1 (1.12) | 10.2 (1.14) |
| `flat-cost`, `spread` | 11.2 (1.15) | 11.4 (1.16) |
| `mixed`, `spread` | 5.6 (1.07) | 5.6 (1.08) |

**Unlike servers pay far more.** A slow server's large request looks like a cost of its segments, so queries are cut in vain. With 30% of servers at a tenth of the speed
(`--scale 0.05 --routers 2 --rate 600 --duration 10s --work MODEL,slow-speed=0.1`), the filter took the work from 1.19 to 1.32 on `reference`, and from 1.12 to 1.47 on `flat-cost`.
The p99 went from 55 to 53 ms, and from 38 to 41.

## The tests of shedding

`internal/query/admit/shed_test.go` has the six that 9148dca deleted, with their rates, times and bounds, on a loop whose queue of writes is held to 10 ms as it was then (`--overload-wait 2.5ms`).
Three changes made them pass:

- A table counts as overloaded by its lateness summed over time, so severe overload is shed sooner than mild.
- The queue of writes is measured in the loop's CPU time. By the wall clock, a loop with half a core refused a load that it could carry.
- System calls are charged at half, so a table of narrow queries gets 2.5 times the starts of a wide one, where it got 3.5 and the bound is 3.
  Capping them at twice the computing gave 1.9, but then over 0.6 of the mixed load was refused.

A table is no longer refused whole for a window, since tables have fair shares and draw no lots. That test now asks that each of 100 tables is partly refused and partly served in each second.
The test that 5e8041b changed again wants a shorter queue the more is refused, but by 2.5 ms at most: a cut to 6 ms is what halved goodput.

**The default does not meet the 9 ms bound, and cannot without giving up nearly half of the peak.** One write to each of the model's 600 servers takes 9 ms, so only a longer
queue leaves time for queries. The tests run at the default too, with bounds of their own.

| Queue of writes | Carries | Offered | Answers | The admitted wait |
| --- | --- | --- | --- | --- |
| 10 ms | 17,000 a second | 33,000 | 10,000, or 14,500 of the mixed load | 8.8 to 9.0 ms |
| 40 ms, the default | 30,000 | 45,000 | 22,200, or 23,100 | 39 ms |

## Size

We meant to halve this code, and did not. `scatter` and `internal/query/{choice,backlog,admit,fair}` had 4,001 lines at abcc96d, 4,292 once the
faults above were mended, and have 3,999. Their named numeric constants went from 80 to 86 to 76. The first pass removed thirteen mechanisms and added nine. The second took out each remaining one
by itself, and deleted those that gained under a tenth. 6bfb536 has them, and the figures above are from before that.

The first figure is the p99 in ms of the `place` command above, which was 18.6. The others are from `choice simulate` at a twentieth to a quarter of the scale, one run each.

| Taken out | Effect | |
| --- | --- | --- |
| A server's usual wait | 16.6, with a quarter more requests, since more move | Deleted |
| Its busy share, as a guess of the wait | 19.0 | Deleted |
| Pouring its queue over the workers, for the wait | 20.0 | Deleted |
| The router's memory of full servers | 3,588 refused against 3,705, past capacity | Deleted |
| Four times the wait for a begun query | 3,234 against 3,705 | Deleted |
| Rests for silence told from rests for failure | None | Deleted |
| Holding pieces | 34.6; 15.6 with 12 pieces, four moves and no usual wait, but `heavy-tail` 22.5 against 20.1 | Kept |
| Held pieces go to other replicas | `shared` 24.4 against 10.6 | Kept |
| Larger pieces behind a long queue | In order at 27,000: 58 against 43. Work past capacity: 1.22 against 1.08 | Kept |
| The reported wait | 29.5 | Kept |
| Hedges wait longer as the budget drains | `heavy-tail` 43 against 24 | Kept |
| Two hedges at most before any reply | `mixed` 44 against 5.4 | Kept |
| A server that is outrun and quiet rests | `heavy-tail` 29 against 24 | Kept |
| Calling off a slow hedge | Work on `mixed` 1.42 against 1.28 | Kept |
| A new table inherits all tables' cost | 12.9 against 10.9, soon after a start | Kept |
| One quick request resets a pace | None here. But without it a recovered server keeps a pace of 23 after a good try | Kept |

We built a router that sends two pieces for each worker and lets moves do the rest. It was level on four models. Where requests share cores
nothing waits, so nothing moves, and the p99 doubled. Sending all of a resting server's pieces at once failed too: when every replica rests, a flood then fills their queues.

Larger pieces are also part of what a quiet table waits for beside a flood: without them its p99 was 15 to 21 ms, against 20 to 24.

**Fifty clients of one table** each got a turn a second, and their first queries shared one turn, so requests waited 7 s. A request is now judged by its
place in the fair order, and one that is late has every other turn. The longest wait is then under 0.9 s, after 1.7 s at the flood's start.

## A held piece that nobody took

After the deletions, the audit saw a query time out with segments missing that had sound replicas. Their pieces were held for a server that had been cut off, and most of each
piece was on that server alone. So a new plan gave most of it back to the same server, which had no room, and the piece stayed held. A piece now moves if any of it can.
In the new test 979 of 1,000 segments were missing before, and the 750 with no other replica after.
