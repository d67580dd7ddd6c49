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
