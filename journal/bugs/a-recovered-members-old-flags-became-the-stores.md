# A recovered member's old flags became the store's

**Found by** an independent, model-run tester, in [the fix for a follower's old flags](a-member-followed-a-recovery-with-old-flags.md). No release had it.

**How it showed.** A store had shrunk from five members to three. After `recover`, that member was started with its old flags, and the others had current ones. The store started with five voters, two of them long gone,
and said nothing. Restarting the member with current flags then stopped the store. If the store had grown instead, it did not start even once every member had current flags. In 0.7 that restart mended both.

**Cause.** A follower took the members of whoever it followed, and kept them until its own restart.

**Fix.** Before the epoch has a leader, a follower takes the other's list only if it is the one that it knew itself. Otherwise it goes by its flags, and if those differ too it waits and names both lists.

**Test.** `TestTheOldFlagsOfARecoveredMemberDoNotBecomeTheStores`.

**Cost.** A founder that has missed a change of members must be restarted with current flags, and says so.

**What is left.** A second reader, a model, found that old flags still win if the followers have the same ones. `TestAFollowerOfARecoveryTakesNoMembersThatItKnowsToBeGone` shows it.
