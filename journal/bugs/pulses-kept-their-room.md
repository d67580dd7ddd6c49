# Pulses kept their room, and a tier lost its copies

A model that had not written [the changes for one hot segment](../one-hot-segment.md) read them, and found three faults that they had brought. None was released.
The figures are from the planner's test world: 12 servers and a budget of 240. Pulses of a second on one partition fill the budget, and then lasting heat comes to another.

| Case | Before those changes | With them | Now |
| --- | --- | --- | --- |
| A pulse every 3 s: the lasting heat's replicas after 90 s | 4 | **2**, so no copy | 4 |
| A pulse every 4 s, with a refusal: copies made in the last minute | 0 | **1,200** | 0 |
| Two replicas on a tier of two servers, and one on a tier of ten: a hot segment's replicas | 12 | **3**, so no copy | 12 |

**Room.** A partition gave no room for 3 s after any sharp rise, even a doubted one, and nor did those that shared its servers. The next pulse came in time to renew that. Now only a believed rise has those seconds, and not within 10 s of another that has yet to last.

**Churn.** A refusal always ended a doubt, so each pulse took the room that had just been made for the lasting heat. Now it does so once in 3 minutes. The cost is that a partition's second false alarm makes its next real rise wait for the median, as it did before.

**Tiers.** Only the tier with the most *replicas* got copies. With `require_zone=local` and a tier for each zone, one zone's routers got none. Now segments are counted, and each tier that has over half of the newest gets copies.

**Tests.** `TestPulsesNeitherKeepRoomFromLastingHeatNorAreCopiedOverAndOver` and `TestCopiesGoToEachTierThatHasAReplicaOfEverySegment`.

## Not fixed

Heat that is on in every other second, and wants more than the budget, is copied over and over: about 1,600 replicas in the first minute, before those changes too. We take the cause to be the median of nine seconds, which then swings between all and nothing. It was not traced. `TestHeatInEveryOtherSecondIsCopiedOnlyOnce` shows it.

## Spots where there are none

With even work, 16 samples make a false spot about once in 500 tries, and 32 did not in 20,000. If two of 16 weigh ten times the rest it is 2 to 8%, and at fifty times 70%.
So few samples seldom carry the half of a server's work that a spot needs. This was tried on `densest` alone, and nothing was changed.
