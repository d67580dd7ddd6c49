# Retiring a zone that is gone for good

**Problem.** A model that tested the fleet found no way through a zone's permanent loss. The balancer said to retire the servers, and two things stood in the way.

1. Under `require_zone=local` only `force` would do, which also waives the last-copy rule.
2. A retirement rewrote every segment of its server in one version. With 60,000 replicas, the writers of every table waited 3 to 4 s.

## The refusal

A retirement is judged as if its server ran, since its disk may be sound. That is right for a last copy. But it also made the dead zone look served, so the zone's routers seemed to lose their replica.
The store cannot know that a zone will not return. An operator already had a word for that, which moves honour: to declare a server `down`. A retirement now honours it too, for a zone's or a tier's routers alone. The server's copies count as before.
`tidemark retire --zone` gives that word for each server, and retires each without force.

## The wait

Of the sequencer's CPU for 60,000 replicas, the draft took 1.0 s, its judging 0.7, the ledger's record 0.5 and the seal 0.4, on a busy host. No one part was to blame.

| Option | Outcome |
| --- | --- |
| Draft it outside the queue | Not built. That leaves over a second, and any writer to the same segments voids the draft. |
| Have the command unlist in batches | Not built. The op would still stop writers, and the command cannot ask whether the whole would pass. |
| Mark the server retired, and sweep afterwards | Not built. It would stay atomic, but needs a new state of a server in every node's snapshot. |
| **The sequencer judges the whole outside the queue, unlists the bulk in small versions, and then retires** | Chosen. Each small version is judged as a part of the retirement, counting only servers that vouch for their copies just then, and the last one judges their leaving copies. |

The ledger names each copy that a small version unlists, and a name looked as costly to judge as a replica. So only what it records as ranges is shed.
The first form took that to mean over 512 replicas of one table. That did nothing for 150 tables of 270 each. The ledger also makes ranges of equal shares that come to over 2,048, so the second form sheds those too.

## Results

Three members and nine stub servers in three zones, with a replica in each zone, under `require_zone=local`. A member and a zone's three servers were killed, and the servers retired: with `force` before, and `--zone` after.
One writer added a segment every 20 ms. Each cell is its longest wait in seconds, and then the CPU that the two members used meanwhile. One run each, at load averages of 80 to 150. No query was refused in any.

| Replicas on each dead server | Before | First form | Second form |
| --- | --- | --- | --- |
| 40,000 in 2 tables | 6.3; 5.2 | 0.21; 0.24 | 0.21; 0.22 |
| 40,000 in 150 equal tables | 9.0; 5.6 | 12.2; 7.5 | 0.59; 0.58 |
| 30,000 in 70 tables of sizes 1, 1/2, 1/3… | 2.8; 2.7 | | 1.1; 0.70 |
| 5,000 in 150 such tables | 0.47; 0.54 | | 0.42; 0.45 |

The last two shapes were first run once the rule was fixed. The fault's own case, one member and 60,000 replicas in one table, went from 4.3 s to 0.09.

**Not solved.** A long tail of small tables is left to the last version: at worst about 10,000 replicas among 150 tables, and all of them if no table has eight. To shed that too, the ledger would have to record a range when it is asked to.
External servers are not shed, since a revert can bring one back whole from its one version.

## Cost

- A large retirement is no longer atomic. If its server returns, another copy is lost or the caller hangs up, some replicas stay unlisted, as after a move.
- It can take longer: 36 s against 10 in the third row, and about as long in the others.
- A small table's copies may be in a range where one version would have named them. A segment of that table with no confirmed copy then bars the last version, though the whole had passed. The refusal names it.

**Tests.** `shed_test.go` in the sequencer and in `ops`, `TestAZonesLastServerIsRetiredOnceItIsDeclaredDown`, and `TestALostZoneIsRetiredButForAServerWithALastCopy`.
