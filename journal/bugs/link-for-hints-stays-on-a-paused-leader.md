# A paused leader that had been added got every server marked down

**Found by** an independent, model-run test of the fixes to members. a98e576 has it too.

**How it showed.** A store had grown from three members to five, and servers were given the first three. One added member led and was paused, and the other was elected.
It marked the healthy servers down, and queries were refused for up to a second.

**Cause.** A server has one link for members that it was not given. That stayed on the paused one for 6 s, and the new sequencer allows 4.

**Fix.** A server drops that link once it has been silent for 2 s and another member names a different sequencer. A hint alone does not end it, since its sender may be out of date.

**Tried first.** Dropping it only if it gave the orders. The tester's second form, in which a stand-in gives them and then gives way, still failed.

**Test.** `TestAHolderLeavesAPausedLeaderThatItWasNotGivenForTheNext`, on a simulated clock.

**Cost.** None in good health.
