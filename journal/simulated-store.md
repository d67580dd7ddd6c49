# The whole store in simulated time

## The problem

Random fault runs on real processes missed most of the losses that reading the code found. They check the five promises, which are about segments.
A store that unloads a last copy, or lists the same rows under two names, keeps all five. Those runs also wait out each grace period in real time.

## Options

| Option | Figures | Verdict |
| --- | --- | --- |
| More runs of the lab | Real time, and failures that come from a busy machine | It stays for signals, TLS, disks and the event loop. |
| One part against a model, as `feedsim` and the ledger's model test do | Milliseconds a run, and a seed replays | They stay too. But such a model shares its author's rule, and cannot show that the rule is wrong. |
| Every part in a `testing/synctest` bubble, against a model of rows | An idle cluster ran 104 s in 3.8 s. 90 s of traffic and faults take 7 to 37 s of a busy machine, 14 s at the median, on one thread. | Chosen. A seed does not replay, so each run keeps a trace. |

The product gained three hooks, of 38 lines: a `netx.Network` over other wires, the same for etcd's transports, and a boot clock that follows package `time`.
Each run is a process of its own, since the boot clock belongs to a process. [Its README](../test/sim/README.md) has the checks and limits.

The model knows no successors, bases or boundary rules. It knows which rows are on which disk, and what each caller meant.

## What it finds in 97b36fe6

With everything allowed, 18 seeds of 18 failed. One fault hides another, so each line below is from runs that left out the other causes. All runs had 90 s of traffic, and the generator grew between them.
We read the traces of the splits, the swap and some unloads. For the rest we went by the mix and the kind of violation.

| Known issue | Seeds that showed it |
| --- | --- |
| A hole in a hybrid table's stream is left out, though the history has it | 15 of 20 |
| A repeat commits again after the log was trimmed | 7 of 20 |
| An import undoes what writers did since its export, on a first run or another | 12 of 20 |
| A split that states no fewer `rows`, with a part on external servers | 3 of 30, with one caller that only imports |
| A swap for an offline line that states no data | 1 of those 30 |
| An attempt with no number commits after its retry was refused | 1 of 18 aimed at it. None of 70 until a caller freed the name that an add was refused for. |
| A commit passes an unlisted furthest copy whose volume is away | None of 80 aimed at it. The checks catch it in a written scenario. |

It also found two that were not known:

- A replaced copy was unloaded while its successor's only server was down or wiped: 6 seeds of 120, and 9 of 60 once faults aimed at successors. [The ledger](ledger-of-copies.md) closes it.
- A revert of a split and a later drop, and then one of the drop alone, counted rows twice. That showed a few commits later, in revert code that 97b36fe6 has too.

It draws the steps of two more issues, and we saw neither: a commit past a copy under a former id after an election, and a drain after a switch unlisted a last copy.
The two other issues of holes and outages give the same violation as the first line, and we did not tell them apart.

It cannot reach the rest. They need wrong clocks, `--overrule`, a copied member's disk, a restore that no router can roll forward, an older build, sidecars, a Go engine's
buffers, partition keys, `strict_groups`, Pinot's files, a fixed boundary or a remade stream. Late rows were added only with the declared boundary.

## What it found in the new designs

| Fault | Seeds | Fix |
| --- | --- | --- |
| A's server runs without its volume, so the entry of replaced A ends. The successor is lost, the volume returns, and A is unloaded. | 1 of 60 | [Mislaid copies](#mislaid-copies) |
| An import with `history_whole_before` covers a day that a writer withdrew while it loaded. | 1 of 100 | The import is refused. |

After both fixes, 350 seeds of 90 s and 68 of two minutes had no violation, with nothing left out. They ran on three successive builds, without the race detector.

To see what a clean run is worth, we took out one guard at a time and ran seeds 0 to 17.

| Guard taken out | Seeds that failed, of 18 |
| --- | --- |
| An import's check of each segment against its base | 8 |
| `unchanged_since` | 8 |
| No drop of live rows past the boundary | 6 |
| A cover is reverted with its segments | 3 |
| An unload waits for successors | 3 |
| The boundary does not go back over dropped rows | 1 |
| A drain or a retirement reads the ledger | 1 |
| The fence after a refusal | 0, but 6 in runs of only adds, taken names and late requests |

So the few seeds in the suite show only that the harness works. After a change to a rule, run some hundreds.

## Mislaid copies

| Option | Verdict |
| --- | --- |
| Keep each entry until its copy is unloaded | A wiped server's entries would never end. |
| Hold every unrecorded copy while its table has an unconfirmed segment | That would hold each load for a failed change too, and read the table for it. |
| Record, for each server and table, the highest id that went without an unload | Chosen. It is bounded, and costs nothing on a server that has mislaid nothing. |

The record lasts until the server is retired. A wiped disk leaves one, and so can a replica that never loaded or an election just after an unload.
Such a server is not drained while a segment of that table has no confirmed copy, even one that it never held.

### What an independent test found

A model that wrote none of this aimed scenarios at the record. Each of these unloaded a last copy, and is now in [a test](../test/sim/mislaid_test.go).

| The volume returned with | Cause | Fix |
| --- | --- | --- |
| A copy that its server had loaded anew on another volume, and then unloaded. Real processes showed this too. | The unload explained the absence of both. | A listed copy that a server lacks is mislaid at once. |
| One segment of a range of 520 | One unload vouched for the whole range. | A range is always mislaid. |
| A copy whose successor had been replaced in another table | The record's tables were fixed. | Each revision widens them by the ledger's entries. |
| A committed growing copy, whose successor had lost what it had read | Only the entry said that it grew. | The server's word counts too. |

A drain still passes that last copy, since it reads no progress.

To count a range's unloads would spare the servers that unload it all. But a range has no count for each server, and spans other ids, so a failed load could stand in for a missing copy.
The price is that any change which unlists over 512 segments marks their servers. A later drain is then refused while some segment of the table is unconfirmed, and passes once it is confirmed or dropped.

Two of the checker's rules hid losses. The exemption for a copy that was loaded anew hid drains of the first kind, and now covers only growing copies.
And a growing copy owed nothing of its last 7 s before it was unlisted. It now owes all that it had at its commit.

## The two exemptions

**A stand-in counts for 5 s after it has gone.** A disk can fail just after its last message, so no design does without such a window.
This one is the sum of the two times in [the guarantee](../docs/guarantees.md#the-last-copy): a server's word counts for 3 s, and a leave to unload for 2 s.

**The store is not held to a copy that it never listed.** The guarantee covers listed and leaving copies, and a load for a change that failed is neither. Without this exemption, 4 seeds of 40 failed, over five copies.
Each had been loaded for a `replace` that then got a final 409. No version says what rows such a copy has, so to keep those, the store would have to keep every failed load.

The exemption also takes in a copy that was listed only while no running server had it, since that may be a failed load on a volume that is away. With that part removed, 40 seeds of 40 passed, which is too few to show that it is needless.

## Wrong guesses

- We expected even odds to be enough. But a split that states no rows, with an external part, takes three rare choices in one write: 764 imports had none that lost a row.
  A third of the seeds now make such choices common.
- Four alarms were the harness's own, and three of them made a rule narrower:
  - A commit was blamed for sealed rows whose history was still offline. The old copy stays until that loads, so only its unload is judged for them.
  - A retirement was blamed for a load that no version ever listed, made for a failed move off an external server.
  - A commit was blamed for a growing copy on an absent volume, after the same server had loaded it anew. The store knows one copy of a segment on each server.
  - A caller pushed a day again after half of it had been compacted under another name. That is a false statement, so the caller was mended.
