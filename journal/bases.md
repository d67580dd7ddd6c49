# An import names its base

## The problem

A file did not say what it was made from. So the store guessed whether a run was a retry, from a hash of the file, two lists of 1,000 open imports in etcd,
receipts, and a `force` that was refused once. A first run was trusted whatever its age. Two scripts showed the cost on real processes, with no `force` and exit status 0:

- An export was imported after a writer had compacted two of its segments. A complete answer then had 40 rows for 20.
- An export was imported with `--prune` after a writer had added a segment. That segment was dropped and unloaded.

The guess also failed for an upload that broke off, since its hash was unknown, and for some sequences of forced and plain runs.

## The rule

An import is refused if it would undo a change of data made after its base. It leaves alone later moves, and segments that were merely added.
Where the log does not reach the base, a record of when each table's data last changed decides.

A retry needs no rule. What its first run committed is as the file has it, so there is nothing to undo.

## Options

These were reasoned, and not measured.

| Option | Why it lost |
| --- | --- |
| A first line with the version, and a last with a count | `grep`, `head` and `jq 'select(…)'` drop both. A field in each line survives those, and the space that marks a cut file already worked. |
| The version alone, without the store's identity | An export of one store, imported into another, would pass for one made at that store's version of the same number. |
| Have the command take the head as the base | A second run takes a later head, which is the old fault. |
| Plain `if_version` | It counts moves, so the balancer would refuse every import. |
| Compare the base's snapshot with the head | An import adds A, and a writer compacts it away. A is in neither snapshot, so a retry would add it again. The log shows it. |
| Merge three ways, and skip any line that equals the base | It refuses less. But the manual told operators to undo a mistake by importing an earlier export, which would now do nothing and succeed. |
| Let `force` overrule the base | Scripts give it for a sharp shrink, and would lose the guard. |
| Refuse a prune beside any later add | Under steady adds operators would learn to give the present version, and lose those adds. |
| Record the version at which each segment came | It would judge a prune of any age under adds, for a field in each of 2.2 million segments. It still would not show what was dropped. |
| Let an export hold the log for some hours | Any reader could then fill a member's memory. It holds four times the limit on versions instead, within the limit on bytes. |

## What was wrong at first

- **Sparing every added segment.** Two fetches from Pinot that were given one base would both be kept, with the same rows under other names. So what another import brought is not spared beside new data.
- **Counting every move.** A large import first widens a strict table's segments. That would be a later move to its own retry, which could then never finish. Imports' moves do not count.
- **Taking reverts to be right already.** A revert's base is the end of its range, and it keeps what has changed since. But the store's simulation split A into B and C, dropped B, reverted both versions,
  and then reverted the drop alone. B came back beside A. A revert that brings back a segment now counts as a change of every name that its range ties to it.

## A large job succeeds at its switch

Only moves in strict tables, and drops of empty tables, follow the switch. If they fail, surplus replicas remain and no row is lost. An error there led callers to think that the old data was still in use.
They now count in `kept`, with a `note`, and another run makes them.

## Reverts keep their own engine

A revert could be an import whose lines come from the log. But it restores segments' ids, servers and settings, and keeps each overtaken swap while it undoes the rest. An import does none of those.
It is refused only where what it undoes may depend on what it keeps, as below.

## What an independent test found

A second model read the code and tried to break the rule. Each of these ended in success, with no `force`. Each now has a test that failed first, and is refused.

| Order of events | Result | What the rule lacked |
| --- | --- | --- |
| Drop A. Load its rows as B. Retire A's server. Revert the first two. | B went and A stayed away, so the rows were lost. Had B been compacted instead, A came back beside it. | Only a single version counted as a swap. A revert now undoes no taking while it keeps a giving, or the reverse. |
| Make a file with Tuesday. A writer takes Monday's push back. Import with `--history-whole-before` Wednesday. | The boundary passed Monday, which the history lacked. | The base guarded lines, and not the declaration, whose cover began wherever the boundary then was. |
| An import only adds. A writer takes one of its names meanwhile. | The other lines went in. A moment earlier, the file would have been refused. | Only swaps were whole. All data now is, which deleted the second path. |
| Import a new table with no base. Drop it. Repeat the import. | The table came back. | One fact stood for all dropped tables. |
| A writer adds A after the base. Pinot's lineage says that B replaced A. Prune. | A was spared as a mere add, beside B. | The command trusted the prune to drop what the lineage names. |
| A writer refreshes a segment that has no `content`. Pinot's files empty its table. | The refreshed segment was dropped. | The command compared only `content` with the base. It now compares all but the servers. |

The first fix for covers refused any loss of history since the base. Hourly retention would then have barred every file that takes an hour to make. So only history past the boundary counts.

A fact for each dropped name would grow for ever, so names share 65,536 facts by a hash. A clash only asks for a base.

The revert's rule looks across tables, since rows may be archived by an add in one and a drop in another. The price is that a range of unrelated mistakes may need several reverts.

Two large reverts that overlap were right. With old and new members side by side, an old one refuses `base`, in a line or as a parameter, and does not ignore it.

### Beyond the log, an add barred a prune

Segment ids seemed to tell which segments came after a base, since they mostly rise. But a change gets its ids before its servers load, so a low id can commit late, and a revert brings back old ids.
A prune that trusted them would drop an acknowledged segment. A few marks of version and id would not do either: under steady adds, some segments always lie between the two marks around the base.
Only a record of each add is exact, and that is the option that lost above.

It had lost as a field in every segment. But a base from before a table's last loss is refused anyway, so only the adds since that loss are needed, and only by the store.
They are now a list of facts, in pages of 32, each add as its difference from the last. In `BenchmarkListingAdds`, 20,000 single adds cost 96 bytes a version, and keep 4.3 bytes a segment.
A version that takes data lists nothing. A fact for each add would have been simpler, but a loss would then have to delete one for each segment.

The model of rows used to excuse any refusal after a trim. It no longer does, and passed 2,000 runs.
This does not help a table that has also lost a segment since the base, as by retention or a stream's commit. Nothing records which one went, so the file could bring it back.
That is plain use, since a backfill can take longer than the log lasts, so it is a known issue. [A list of names](changed-names.md) was tried, and undone. A record of the latest time that was lost would pass most such files, but a file may give a dropped name another range.

An independent test tried the list on a real member, across a kill, page edges, and a restore. It spared just the later adds, and refused a base from before the restore.

## Evidence

`TestNoJobLosesARowOrBringsOneTwiceAndAddsAndMovesRefuseNone` runs the real import and revert against a model of rows. Writers and files add, move, drop, refresh and compact, any file is run at any time and may be overtaken, and the log is trimmed.
It passed 1,000 runs of about 60 steps. Each part of the rule was then removed in turn:

| Removed | Runs that passed before one failed |
| --- | --- |
| A prune spares later adds | 6 |
| No new data in place of pruned data that has gone | 12 |
| Beyond the log, a later add bars a prune | 24 |
| Overlapping reverts | 29 |
| A compaction of the base's data is no mere add | 100 |
| What another import brought is not spared | All 1,000, since the model's files state true bases. It has a test of its own. |

## Cost

These are for 400,000 short lines, on one member. Times are the median of three forced dry runs, on a 32-core machine with a load average over 100, so they are rough.

| | Before | After |
| --- | --- | --- |
| Check, no line differs | 0.46 s | 0.63 s |
| Check, every line differs | 1.05 s | 2.71 s |
| Export | 24.9 MB | 43.7 MB |
| Export, gzipped | 1.03 MB | 1.13 MB |

A line that would change a stored table is parsed twice, the second time on one core, since any later line may give its base. Two exports now differ in every line, so compare versions with `tidemark diff`.
Each version that changes a table's data carries one short fact.

## A false alarm in the model of rows

Once the model let a writer in between an import's check and its commit, it failed in a rare order. A file prunes a segment that a writer has already dropped, and a revert brings that back after the check.
The store kept it, as it must, since the revert is later than the base. The model wanted it gone. It now expects an import to end only the rows that were there at its check.

## What the store cannot check

- That a base is true. One that is too late undoes what came between. One that is too early makes a prune spare what it was meant to drop.
- Whether a file with no base makes a table that was dropped before the record began.
- Whether a new name holds rows that a writer has also added under another.
