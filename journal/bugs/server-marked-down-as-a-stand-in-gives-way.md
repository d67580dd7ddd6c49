# A healthy server was marked down as a stand-in gave way

**Found by** a model, in one run of the lab's combined test on overloaded cores: "server-002 had no fault, yet version 828 marks it down".

**Cause.** The member that sequenced had been added, and the servers reached it as a stand-in for a given member that did not serve. When that one served again,
each server closed its link to the stand-in. Its link for hints then slept until the next echo, up to 1 s, and 250 ms more. The sequencer allows 1.25 to 1.5 s after a link has closed.

**Fix.** The end of the link whose orders a server obeys wakes the link for hints, which dials the last hint.

**Test.** `TestAHolderSoonLinksAgainToAStandInThatSequencesAndHasGivenWay`, on a simulated clock. Without the fix the gap is 1.25 s.

**Not covered.** A server that was given one member alone hears no hint while a stand-in takes that member's place, so it still waits for an echo.

**Cost.** When a sequencer that is not among the given members dies, its servers dial it in vain until they hear of the next. Most did already.
