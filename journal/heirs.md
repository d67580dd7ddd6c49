# Heirs, in place of the marks of mislaid copies

## Problem

[The ledger](ledger-of-copies.md) ended a copy's entry once its server lacked it. If no unload explained that, it left a *mark*: the tables that had the copy's successors.
The marks were a guess, and were wrong both ways. Each of these failed in the simulation, but the last, which has a unit test.

| Case | Effect | Cause |
| --- | --- | --- |
| A committed stream's old server runs without its volume, and the successor loses what it has read | Drained or retired with the last copy | A drain saw no progress. |
| The same, but the old server is simply down | The same | Having caught up was taken to last. |
| A volume is away while its replica lags | The returning copy is unloaded | An awaited replica left no mark. |
| A segment moves back just as its server starts without its volume | The same | The move ended the entry before any report. |
| A second commit seals only some of the first copy's rows, and its successor loses the rest | Unloaded, or drained | A commit was taken to seal all that had been read before the last one. |
| A server unloads over 512 copies | Its drain is refused, for ever, while any segment of the table is down | A range always left a mark. |
| Writers name a dead server | 230 bytes for each commit, without end | Only a report ended an entry. |

The second, fourth and fifth were on no list. They came from asking what else the same rules assumed.

## The rule

A copy that is not known to have been unloaded leaves its successors on record, as its server's heirs. Heirs are followed and weighed like any successors, progress included.
A copy is known to have been unloaded if it went within one run of its server, or if this sequencer allowed it.

## Options

Only the last was built. The others were judged against the scenarios above, on paper.

| Option | Verdict |
| --- | --- |
| Each report names its volume | A server with two disks keeps its folder, and so its name, while one is away. An existing test has that case. A name does not tell a lost disk from an absent one either, so a record is needed all the same. |
| The server saves a digest of its copies, and says at its start whether any went | Exact, but it puts a sync before each confirmation, and a full disk would stop loads. |
| No state: keep every unrecorded copy while any segment lacks a confirmed one | Right for unloads. But a drain must judge a volume that reports nothing, so any segment that is down would bar every drain. |
| One bit for each server, which a roll call clears | Every lost copy would bar drains over unrelated tables. A truthful roll call would also free a copy that had returned and was still needed. |
| Never end such an entry | Exact, but a wiped server leaves an entry for each replica, which every revision reads. |
| Record each server's run, and fold such entries into their successors | Chosen. Servers of the last release name their runs already, so the protocol is unchanged. The same fold bounds a dead server's entries. |

## Figures

| | Before | After |
| --- | --- | --- |
| The ledger after 3,072 compactions that name a dead server | An entry for each | Under 200 bytes |
| Versions for a restart that is too quick to be marked down | 0 | 1 |

The product grew by about 470 lines. A record for each server and table remains: it now has the true successors, where it had whole tables.

The simulation gained two faults: one disk of two goes away, and a volume stays away until other servers have lost its rows. It now also judges growing copies that their server has loaded anew.
Of two-minute seeds, 120 passed on the first draft, and 114 on the last. That shows little harm, but no gain: 35 seeds on the old code found none of the losses above, which only the scenarios show.

## What failed

- Heirs were first committed in a version of their own, ahead of the reloads. A fault test counts versions, and took that one for an election. They now go in the version that takes the replicas offline, and the reloads wait for it. So does a change's load that could hide such a copy.
- To count every awaited replica that a new run lacks would give heirs to each server that restarts across a commit. The sequencer leaves out those that it listed while the server had no session. An election forgets which, to the safe side.
- We meant to drop heirs that lead nowhere. A revert can bring one back, and a removal can race with an addition, so records only widen.

## The upgrade

Two tests had been weakened: a server whose volume was away, with an unrecorded last copy of a segment on external servers, could be retired once the table was accepted.
Such segments now bar the servers of that time until the roll call. Servers that join later are free to go.

## An independent test

A model that wrote none of this found five gaps. Each has a test that failed first.

| Case | Effect | Cause, and cure |
| --- | --- | --- |
| A move back fails, after loading anew a copy whose volume is away | The returning last copy is unloaded | The new copy's unload ended the old one's entry. Such orders waited for heirs only until the run was recorded, and now do while any entry is older than the run. |
| A server dies while the store is down, and another is drained or retired just after | It goes with the last copy | The listing still called the dead one running. Such a change now waits until this term has heard or missed each server. |
| A commit's segment is unlisted just as its loads are ordered, and a revert brings it back | The commit waits for nothing | An unknown segment gave a goal of 0. It now gives the present. |
| A stream moves off a server that falls silent, and the new replica catches up and is then wiped | The commit is early | A passed copy was left out of the goal. Its entry now counts, and stays until the commit. |
| A withheld reload is hurried, gets a new URI, or is wanted by a change | An election just then would leave no heirs | Those orders went around the wait. |

On the old code, seed 1003 once committed a stream 16 ms after its successor had loaded, with 12 rows unread. The writer had been sending it again across a member's restart.
Either gap in the commit would look so. But 40 more runs of that seed passed before the fixes, so we cannot show that it was one of them.
Only the second case came from seeds: 2 of 291 that were narrowed to streams, moves, drains and reverts. Another 160 ordinary seeds passed. All ran before that case was cured.

A commit still does not wait for a growing copy that its server has loaded anew. An engine that keeps rows in memory could otherwise commit nothing of a backlog after a restart. The copy's drain and unload do wait.

### Exact heirs

Over 64 heirs used to become one range, so after one lost disk an unrelated segment could bar that server's drain for ever. They are now spans of ids.
The lost segments have a record of their own, which no compaction rewrites. A Bloom filter would be little smaller, and a dead server's thousands of segments would nearly always hit it.

| 3,000 servers have each lost 1,000 copies (`BenchmarkACompactionAmongManyHeirs`) | One range | Spans |
| --- | --- | --- |
| Facts | 0.28 MB | 12 MB |
| Logged for one compaction | 271 kB | 154 bytes |
| Its revision, beside the sequencer, at load averages over 300 | 0.11 s | 0.36 to 0.48 s |

In simulated time, 3,000 empty servers that restarted together took 3 versions, and their runs 218 kB. On real processes, ten quick restarts of one server took ten versions.

## Open

Nothing ends a running server's heirs. The store cannot tell when a stream's commits have sealed all of a lost copy's rows, so after 64 it counts every newer segment of the table.
An operator's word that a volume is gone for good could end them, and would also spare each revision from reading them.
