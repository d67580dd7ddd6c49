# When a copy may be given up

## Problem

Four places each had their own idea of "another copy": unloading, `drain`, `retire_server`, and the end of a `put` or
`move`. Unloading took any listed external server for a copy, even one that was down with its replica offline. None knew
of table policies. On a running cluster, a `put` with only `offline: ["ext"]` had the only copy unloaded, and a drain
passed that left no server with a whole `strict_groups` partition.

Looking for more of the kind found these, each now a test that failed before:

- A `put` of new content that nobody had loaded let the old content go, because its id was no longer listed.
- On `[a, b, ext]`, take `a` off and then lose `b`: `a` unloaded on the word for `ext`. No single change was at fault.
- `replace`, `drain` and `retire_server` all took an external server's word for a confirmed copy.
- `move`, `put`, `replace` and `retire_server` split a strict partition just as `drain` did.
- `drain` passed on a server that kept a last copy which was no longer listed on it.

## The rule

Package `copies` sums a segment's replicas up as a *cover*, and compares the cover before with the cover after. The
change's ops are not looked at, only what they do to each segment, so the `replicas` op needed no check of its own.
`drain` is the same comparison against a fleet with the draining servers gone.

It is applied twice. When the change is made, a loss needs `force`. When the server asks to unload, a grace period
later, a stand-in must be confirmed *then*. The first gives the writer an error while it can still act. Only the second
keeps data, since the second case above involves no bad change.

## Remembering `force`

[The ledger of copies](ledger-of-copies.md) has since replaced the label that this section chose.

The unload may be decided by another sequencer than the one that saw `force`. These were weighed, and only the last built.

| Option | Why not |
| --- | --- |
| Check only the change, and let any online external replica allow an unload | Loses the copy in the `[a, b, ext]` case, and in two steps: `put` offline, then `replica` online. |
| Never unload for a word | Safe, but moving cold data to an external tier would never free a disk. |
| Keep it in the sequencer's memory, or read it from the log | An election, or a server that is away for longer than the log, keeps the copy for ever. |
| A flag on each segment | Exact, but a new stored format and a bit in every router, for a rare case. |
| A label on the external server | Chosen. Labels are already stored and digested, by older builds too. |

The label is coarser than a flag. Once a server has been vouched for, each change still needs `force`, but the two
indirect ways above can unload a copy on its word. The danger that the rule answers is a name that is no server at all,
and a forced move has settled that. The price on the other side: drop a segment and add its name again on an external
server within the grace period, and the old copy stays until the name is dropped or confirmed somewhere.

## What is not refused

- A `put` that lists nothing online. It was always allowed, it says what it means, and the copy is kept.
- An `add` that splits a strict partition. Queries are then refused and not wrong, and refusing the `add` would stop ingestion.
- A move onto a draining server, which still answers. So run `drain` just before stopping a server; it checks again.
- Falling below the `replicas` setting. Every rolling restart does.

A wrong guess: I first questioned only changes that take a server off the listing. An existing scenario showed a `put`
that adds a server that is down and sets the others offline. Any change of the set of servers is now judged.

## Whole partitions at query time

The planner intersected the replicas of the *matches*. It must intersect those of the whole partition, without reading
it. `Table.Holders` keeps the answer on each branch of the tree, for partitions that span several of its kids, so it is
shared between versions like the other derived data. A cache on the table would be thrown away by every change.

One plan of one segment, in a table that is one partition (`go test ./plan -run '^$' -bench Strict`; one run each, on a
shared machine). "With a change" is sealing a move and then planning.

| Segments | Matches only (wrong) | Read the partition | Kept on branches | With a change: matches only | With a change: kept on branches |
| --- | --- | --- | --- | --- | --- |
| 4,000 | 0.5 µs | 3.0 µs | 0.5 µs | 8 µs | 42 µs |
| 400,000 | 0.5 µs | 368 µs | 0.3 µs | 9 µs | 31 µs |
| 4,000,000 | 0.4 µs | 7,700 µs | 0.4 µs | 25 µs | 30 µs |

The second column is `underBranch` with its memo skipped, which is also about what the first plan after a start costs.

The store uses the same call. A change that leaves some whole server whole is passed from the edit alone. Only one that
takes a part from every usable whole server reads the partition, to see whether it completes another. Such a verdict rests
on segments that the change does not name, so it is made again on the true head if any segment has changed meanwhile.

## Counting segments that are short

Counts kept up by each change would need a pass whenever a server goes down, since that version names no segment. So
short segments are counted in the pass that already counted unavailable ones: on demand, off the path of changes, and
resting for twenty times as long as it took. It takes 71 ms for 2.2 million segments with no replica groups
(`go test ./internal/store/api -run '^$' -bench Census`, shared machine). Counts can thus be over a second old, so the
view says which version they are of, and `retire` waits for its own.

## Routers that are missed

Members knew routers only from memory. Listing them in the placement would send a version to every router whenever one
starts, and needs a quorum. Each member now keeps a small file instead, and a router says when it stops on purpose. A
retired router leaves a mark, or a member that was down would bring it back. Marks and disconnected routers go after a
day, so names that never return do not pile up.
