# One ledger of copies

## Problem

A move took the old server out of the placement at once, though it kept the data. A drain, a retirement and a stream's commit then had to work out who might still have a copy.
They used seven labels on servers, ranges of ids, memory that an election lost, and an HTTP call to the server. Whether a drop and an add were a swap was guessed from `rows`.

Each wrong guess gained a special case. Seven known issues still lost a copy, and six refused harmless changes. The rule for users had grown from 396 words to 745.
One loss was on no list until the simulation found it: replace A by B, lose B's disk within the grace period, and A was unloaded all the same.

The store knew the missing fact each time, in the version that unlisted the copy. [The first design](last-copy.md) had rejected recording it as a new format "for a rare case".

## The rule

The version that unlists a copy records it, with its successors. It may be unloaded, and its server given up, while those are confirmed. Its record ends when they are confirmed and its server lacks it.

The sequencer calls one function for every version, so a change, an import, a revert and the roster cannot differ. [The package's page](../internal/store/servers/ledger/README.md) has the details.

## Options

Only the chosen ones were built. Figures for the others are estimates.

| Question | Option | Verdict |
| --- | --- | --- |
| Who writes entries? | Each member derives them as it applies a delta | No bytes in the log, but every build must derive alike for ever, and a delta does not say `force`. |
| | The sequencer, as facts in the delta | Chosen. A move grows from 60 to 135 bytes. |
| A switch of 400,000 segments | An entry for each copy | 1.2 million entries, some tens of MB in one version. |
| | The old generation as a hidden table | Exact. But routers and checkpoints would hold it until a dead server is retired, and it does not say what the successors are. |
| | One range of ids, and its servers | Chosen: 171 bytes with four servers. It may take in other segments, which can only delay an unload. |
| A successor is replaced | Rewrite all that wait for it, in that version | Needs an index from successors, and work on the writers' path. |
| | Keep its entry for as long as another leads to it | A dead server would keep a chain of every later refresh. |
| | Follow entries when asked, and fold an empty one into the earlier ones | Chosen. Folding runs beside the sequencer. |
| When does an entry end? | When successors are confirmed | Wipe the target within the grace period, and the last copy can be retired. |
| | When the server reports the unload | A wiped source never does. |
| | When both hold, as an inventory shows | Chosen. |
| After a restore | Mark each server as unknown | Every path that restores must remember to. |
| | Record that a server has accounted for its copies, and in which epoch | Chosen. A router's placement has no facts, so it is safe with no code at all. |
| The upgrade | Wait until every segment is confirmed, or accepted by name | A dead server's only replica would hold it up. |
| | Record the unconfirmed segments on every server | Chosen. The step asks only about segments on external servers, whose copies no old label may name. A server that is dead throughout needs `force` to retire. |
| A drop beside an add on external servers | Keep the copies until `force` | Disks would fill in silence. |
| | Separate tables for external servers | It would break gradual adoption. |
| | Refuse without `force` | Chosen. A refresh beside a cold add is now two changes, and so is a revert of both. |

A trash folder was rejected too: these losses came from wrong decisions to retire or commit, and not from unloads.

## Figures

One run each, on 32 cores that were heavily shared. `go test -run '^$' -bench 'Retire|Record|SealAMove' ./internal/store/ops ./internal/store/servers/ledger`

| | Before | After |
| --- | --- | --- |
| `retire_server` among 600 servers, with 150 tables | 5.7 ms | 0.6 ms |
| With 10,000 tables | 350 ms | 31 ms |
| With 100,000 tables | 2.9 s | 0.23 s |
| Sealing one move, beside 1,800 entries | 5 µs | 18 µs |
| Recording a switch of 400,000 segments | | 86 ms |

A retirement still reads every table once, for the server's replicas. The ledger also costs up to one version a second while copies leave, and disk space while a successor fails to load.

## Wrong guesses

The model test was written first. Its model keeps a set of successors for each copy, and rewrites them all in every version. It found two faults in the first draft.

- I let a segment that was listed again stand for itself alone, and ignored what had replaced it meanwhile. The verdict then depended on whether its entry had been folded yet. Both now count.
- I thought that a range need not inherit successors, which holds for a switch. A large move is a range too, and lost its successors when a moved segment was replaced. It is now among its own successors.

Others came from reading:

- To let `force` waive an external replica that was offline would have freed a copy for a name that no server had. It must be online, as before.
- Recording every orphan could take gigabytes after a restore from an old backup. A server with over 64 simply has no account.
- A growing copy that vanishes counts as up to date, since its volume may be away. That would also stall a stream that is replaying old rows after each ordinary unload, so the sequencer remembers which unloads it allowed.
  An election in the second or two before the entry ends forgets that, and such a stream's next commit then waits or needs `force`.

## What an independent test found

A model that had not written the ledger read it, and wrote a test for each doubt. Five were losses.

| Loss | Cause | Now |
| --- | --- | --- |
| A stream commits under a new name. The successor's disk is wiped within the grace period, and it reloads but reads nothing. The old copy was unloaded. | The commit's evidence was taken to last. | The entry stays a growing one, marked as passed. Each unload compares progress, and a revision takes the mark away if the successors fall behind. |
| A forced drop, move or switch of over 512 segments freed any last copy in the table whose name was on external servers. | A range carried the waiver. | No range has one. Segments left to external servers are named, and a switch waives only what it brings. |
| A was replaced by B before the upgrade finished, and B was then lost. A was unloaded, or its server retired while its volume was away. | The first entries had only the segments that were unconfirmed at the finish. | Every segment counts until the roll call. Those entries are gone. |
| A server runs in a new folder while its volume is away, and a restore forgets a segment on that volume. The server got an account. | A new folder that the store had once cleared stayed cleared. | The folder remembers that it is not the server's first, and each restore puts it in doubt again. |
| A restore forgets a whole server, which then starts without its volume. It got an account. | It looks just like a new server. | Until the roll call, a new server gets none. |

Nothing but the operator can tell a volume that is away from one that never was. We weighed three ways to do without the roll call.

- Doubt every server that is added after a restore, for good. Each later drain would need a release, so operators would learn to give `force`.
- Count every segment against every older server, for good. A writer that lists segments before they load would starve drains.
- Record all that as mislaid at the finish. That is a fact for each table and server.

The roll call costs one command. If it is forgotten, only drains and some unloads wait, and their refusals say what to do. While it is due, an unload that no entry names reads its table. We did not measure that.

On real processes, steady commits and compactions, a switch of 6,000 segments and its revert, the balancer and a drop of 1,000 left no released copy on a running server, also beside a dead one.
The ledger does grow while writers go on naming a dead server: 20,000 commits left 4.5 MB, which a revision read in 0.2 s. Retiring it empties that.

A second test found a sixth loss, behind a test that had been weakened. A restore undoes a move from an external server to a registered one, whose volume is then away.
The release before refused to retire that server. The rewritten test planted the entry that the server would have reported, and so missed that the roll call passed over segments on external servers alone.
They now count until a restore's roll call. The upgrade needs no such rule, since it asks about each such table.
