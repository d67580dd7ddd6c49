# A copy that goes only when its table is whole

We tried to replace the ledger's tracing by a coarse rule, and kept the tracing. The trial is [experiments/whole-tables.patch](../experiments/whole-tables.patch).

## Problem

[The ledger](ledger-of-copies.md) follows each copy's successors, [heirs](heirs.md) and namesakes. That takes 3,000 lines and a page of 2,700 words, and has had more bugs than any other part.
A simpler rule had to fit in 1,200 lines, free no copy unsafely, and neither pile up copies nor starve drains in plain use.

## Options

A table is *whole* while a running server confirms each of its segments. Under every option, a moved copy may go once another server confirms its segment.

| `LEDGER_RULE` | A dropped or replaced copy waits for |
| --- | --- |
| `traced`, which is the product's | Its successors |
| `whole` | Every segment of its table, and of each table that has taken rows from it |
| `newer` | Only those of them that have come since it was unlisted |
| `partition` | The same. But a growing copy waits for another partition's stream to catch up only if rows may have crossed to that. |

Under the last three, a server that has lost copies may leave once those tables are whole.

## The price

**The whole store, in simulated time** (`go test ./test/sim -run Price -v`), with a grace period of 30 s. In the first three rows, 12 servers take 60 replacements a second in one table, whose one old segment is on the dead servers.
In the last two, no server fails: two partitions commit every 20 s, and a third is behind. Each figure is the unlisted copies still on servers, in one run. A star means that an unrelated server's drain was then refused.

| Load | `traced` | `whole` | `newer` | `partition` |
| --- | --- | --- | --- | --- |
| Three replicas and two dead servers, after 2 minutes | 5,400 | 5,400 | 5,418 | 5,400 |
| Two replicas and two dead | 3,600 | 14,280* | 3,600 | 3,614 |
| One replica and one dead | 1,810 | 7,140* | 1,800 | 1,804 |
| A partition stalls: growing copies after 4 minutes | 12 | 72* | 12 | 12 |
| It lags, and is committed each minute, by force | 15 | 75* | 51* | 15 |

Each starred figure was still rising at a steady rate.

**A large fleet, on the ledger alone** (`go test ./internal/store/servers/ledger -run PriceIn -price -v`). It has 600 servers in three zones and 150 tables, the largest of 400,000 segments.
The ledger has 30 s of changes at 60 a second, half of them moves, and nothing is repaired. Each figure is the share of running servers that their unlisted copies bar from a drain, over 40 random draws of those that are down.

| Replicas | Down | `traced` | `whole` | `newer` |
| --- | --- | --- | --- | --- |
| Three, at random, one in each zone | 1 | 0% | 0% | 0% |
| | 3 | 0% | 2% | 0% |
| | 6 | 0% | 28% | 0% |
| | 12 | 0% | 84% | 0% |
| | A zone and 2 more | 0.01% | 41% | 0.01% |
| Three, on servers that mirror each other | Any of those | 0% | 0% | 0% |
| Two, at random | 3 | 0.01% | 79% | 0.01% |
| | 6 | 0.08% | 89% | 4% |
| | 12 | 0.2% | 95% | 11% |
| | A zone and 2 more | 1.6% | 96% | 47% |

A mirrored set is lost more rarely, and no draw lost one.

## Safety

`LEDGER_COMPARE=FILE` runs `traced` beside the rule that decides, and writes down each verdict. Each rule here ran 300 generated seeds of 40 s.

| Rule | Verdicts | Keeps what `traced` frees | Frees what `traced` keeps | Seeds that lost a row |
| --- | --- | --- | --- | --- |
| `whole` | 505,449 | 125,058 | 68, and 21 at less progress | 0 |
| `partition` | 463,518 | 92,734 | 60, and 11 at less progress | 0 |

Three seeds of the first, and one of the second, failed on [a wrong check of leases](bugs/simulation-leases-a-retired-servers-copies.md). Each rule fails two of the scenarios, which drain a server that has lost copies while an unrelated segment is down.

The coarse rules free more in two cases.

- **The copy's own segment is listed, and confirmed,** as after a revert. This was every case in the seeds. `traced` still waits for what replaced the segment meanwhile. But one id is one set of rows, and a growing copy is still held to its own progress.
- **`traced` waits for a segment that has none of the rows,** as ranges and reverts can make it do. This showed only in the ledger's random histories. In 600 of those, neither `whole` nor `newer` freed a copy that the exact model keeps, but for the first case. That model has no streams.

A copy with no record, on a server that has no account or was retired, waits for every table. A segment on external servers alone counts as lost unless `force` left it there and one of them is up.

## Why it lost

- **One slow stream is enough.** A committed copy reads on, so its successors must draw level with it. Under `whole` that means the table's slowest partition. Then no committed copy of the table is ever unloaded, though nothing is lost and every server runs.
- **A large table is often not whole.** Six servers down of 600 held over 100 copies in 13 of the 40 draws. Nearly every server has a dropped copy of the largest table, so nearly every drain waits, just when operators need drains.
- **Every needless refusal stays.** Those that heirs and ranges cause past their limits would become the rule.
- **It would not fit.** We did not build the deletion, so this is a count of files. Entries, accounts, runs, the roll call, retirements, leases, scans and the older formats take 1,112 lines, and the rule changes little in them. Recording, weighing, revising and a migration would add about 600.

## Wrong guesses

- We expected a lost segment to be the whole price, and an alert to cover it. The stalled stream has no lost segment.
- `newer` first let a range of moved segments go unconfirmed, since a move brings nothing. Running `traced` beside it showed that.
- `newer` seemed to end the trouble with streams. But a partition that lags still commits, and so is new again.

## Open

`partition` cost what `traced` does on every load of the whole store, and needs no successors, namesakes or lists of heirs. It is the one to try next, at perhaps 1,800 lines.
Its price is in tables of two replicas, and in servers that have lost a disk. The trial still finds a hybrid table's halves by today's code, never ends its records, and has no migration. Until an upgrade finishes, the last release must also be able to lead on what it writes.
