# One damaged database kept the sound members waiting

**Found by** an independent, model-run test of restarts. After a loss of power, one of three members had a damaged etcd database and a whole raft log.
The other two served after 5 to 28 s, where they take 0.3 s with no damage. Earlier builds exit over the file, and the others may then wait for good.

**Cause.** The damaged member ended its stay as soon as it had a verdict, and began another 500 ms later. The others must see one stay in two surveys, which took luck.

**Fix.** It goes on waiting if the others in the comparison are a quorum and have a best log. Otherwise it reads its disk again, as before.

**Test.** `TestAMemberWithADamagedDatabaseWaitsForTheOthersToCountItsLog` fails without the fix.

**Cost.** None measured. Once the others have a leader it is let in, and its etcd exits over the file, as it always has.
