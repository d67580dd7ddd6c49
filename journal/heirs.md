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

## Open

Nothing ends a running server's heirs, and over 64 become a range of ids. Such a server's drain still waits for unrelated segments within it. An operator's word that a volume is gone for good could end them.

On the old code, seed 1003 once committed a stream 16 ms after its successor had loaded, with 12 rows unread. The writer had been sending it again across a member's restart. The old copy stayed for 36 s more.
We did not find the cause, and nothing here changes what a commit waits for. One suspect is that the roster sets no goal for a segment that it does not list at that moment.
