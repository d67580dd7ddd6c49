# Tiers by age

**Problem.** Users keep recent data on fast servers and the rest on cheap ones. Each had to write a mover, and the balancer then undid its lower count of replicas.

**Decision.** One setting, `age_tiers=hot:3:7d,cold:2`, and one function from a segment's end and the store's date to its stage. Nothing is recorded, so there is no new op and any balancer can finish another's moves.
[The balancer's README](../internal/balance/README.md#tiers-by-age) has the rules.

The options below were weighed by reading the code, and not measured.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Is the tier a requirement? | It is the weightiest preference. | As a requirement it needed almost no code. But with the cold tier gone, a lost replica of old data would never be replaced. |
| Which date? | The store's. | Retention also counts back from the table's newest data. A new table has none, so an import of old data would fill the hot tier first. A wrong move can be undone, unlike a drop. |
| A date that is behind | A segment stays in a later tier while some clock puts it there. | Retention's date errs early, which is safe for drops. Here a restore with no date would have copied every cold segment to the hot tier. |
| How does the planner see stages? | As views of one table, which share its counts. | Counting the table afresh each minute reads all of it, and forgets the moves in hand. Now only segments near a cutoff are read. |
| Extra replicas | Only in the first stage. | A stretch of heat is copied to one server, and may span stages. Its old part would be copied to the hot tier, removed, and copied again. |
| A tier with no server | The setting is accepted, and the balancer reports it. | A refusal would catch a misspelt name, but bars setting the policy before the servers come. |
| `strict_groups`, `require_zone=local` | Refused. | The first needs a partition on one server. The second needs a replica in each zone, which a lower count takes away. |

**Checked.** In the simulated world, two balancers reach three stages on 60 seeds while servers, layouts and the date change, and no step goes under the lesser count.
On real processes, 13 segments move from three hot servers to two cold ones while every query gets all the rows.

**Cost.** `BenchmarkRoundByAge` has 400,000 segments on 600 servers. These are two runs on a busy machine.

| A round, ms | `replicas=3` | `age_tiers` |
| --- | --- | --- |
| The first, from nothing | 258, 268 | 414, 461 |
| With nothing to do | 0.8, 1.0 | 0.6, 0.6 |
| When the date moves by a minute | 0.6, 0.7 | 1.0, 1.0 |

**Limits.** Old data that becomes busy gets no extra replicas. Disk is known only as low or not, every 10 s, so a tier can pass its `keep_free` by the loads of that time.
