# Sizes, and picking servers for a new segment

## Where `bytes` is kept

The balancer reads every segment's size, and follows the feed as a router does. So a size could not go with the origins, which
followers drop. It is a column of the leaf, and takes no room where no row has one. Every other column has a base, and one more
would have taken each leaf from 192 bytes to 200, past three cache lines. So this one has none, and a size of 100 MB takes 4 bytes.
A size is the seed of its row's hash, so rows with none keep their digests, and format 3 is written only once there is one.

## Who picks

**Problem.** Queries read the newest segments most. One that is placed after it is committed spends its hottest seconds on too few servers.
So the sequencer picks, before the loads are ordered. It may not read the whole table.

| Question | Not chosen | Chosen |
| --- | --- | --- |
| Whose extra copies it inherits | The partition's newest segment's, always. A backfill would then get copies that nobody reads. | Those of the segment that it follows or replaces |
| How many inherit | All. An import of 100,000 would spend the budget many times over. | Eight for each partition in a change |
| For how long they are handed on | For ever. Only a balancer gives copies back, so once it was stopped, every later segment of a partition got them. Nor is this left to the balancer alone, which acts after the commit, or gated on its budget, which is better met by giving back the oldest copies than by refusing the newest. | Until 256 in a row have as many. A running balancer adds what that leaves out. |
| Which servers have the table | A count by server, kept with each change on every member | Those of 256 segments drawn at random |
| Which is lightest | The lightest of all. A new server would get every new segment, which are the hottest. | The lightest of three drawn at random |

These were reasoned, and not raced. With the choices made, 101 segments on five servers in three zones end within 8 replicas of
each other, which `TestSegmentsThatNameNoServersAreSpreadOverTheTablesTierAndZones` holds.

A change may be worked out again after its loads are ordered. It then takes the same servers if it still can, so nothing is
loaded twice. Under `strict_groups`, or for a shard's first segment, the pick rests on other segments, and is made again on the true head.

`BenchmarkOneSegment`, among 600 servers and on a busy machine: 0.36 ms in a table of 4,000, and 0.42 ms in one of 400,000.

## Servers that join

**Problem.** The draw of three was meant to keep new servers from getting every new segment, and did not. Beside empty servers every other was a tenth over the mean, which outranked the draw.
When two joined eight, 60 of 60 new segments were on those two alone, and over 40% of their queries were refused for 5 s.

| Option | Outcome |
| --- | --- |
| Compare with the median | 6 to 9 of 60. But it does nothing once the fleet more than doubles. |
| Cap each server's part of a partition's newest segments | Not built. The cap would be filled by the very newest, in a row. |
| Ignore most large gaps between any two servers | Not built. A new table would keep growing on its first three servers. |
| **Servers under 95% of their share draw lots, at odds of 1.5 to 1, and the others are compared among themselves** | Below |

The most that one server got, where an even share is 100 replicas. Old servers list 5,000, and new ones 100:

| Old and new servers | Before | Now | The least on an old server: before; now |
| --- | --- | --- | --- |
| 9 and 3 | 400 | 134 | 0; 91 |
| 6 and 6 | 200 | 128 | 0; 80 |
| 6 and 12 | 151 | 125 | 0; 77 |
| 30 and 3 | 299 | 145 | 79; 95 |

`TestServersThatJoinGetMoreThanTheirShareOfNewSegmentsButUnderTwice` holds that, at four stages of filling.
**Cost.** With no balancer, a new server catches up more slowly. Between 95% of its share and all of it, it can still get three times an even share.
A pick among 600 servers also takes a fifth more CPU (`BenchmarkImport`). It took 2.2 times as much while each step copied its list of candidates.

## A required zone that the store cannot hear

**Not solved.** Under `require_zone=local`, a zone's servers may be cut off from the store while its routers are not. A new segment is then listed there, but cannot be ordered, and that zone refuses its queries.
No pick helps, since every server that those routers may ask is cut off.

| Option | Why not |
| --- | --- |
| Ask another zone | It breaks the requirement |
| Answer on the version before | It breaks the promise of 2 s |
| Refuse the add | One zone's fault would stop the table's writers in all of them |
| Carry the server's link through a router of its zone | Not built. It is the only one that answers the query. Servers know no router's address, so routers would have to offer the tunnel. |
