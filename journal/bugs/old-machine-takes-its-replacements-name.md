# An old machine takes the name of its running replacement

**Found by** an independent, model-run tester.

**How it shows.** A replaced machine returns, and its running replacement's links are quiet for 2 s. The old machine can take the name. Segments that only the replacement has go offline.

**Cause.** A process that has been up never yields, and goes on dialling. `nameIsFree` gives the listed address first claim only at a member that has just started.

**Not fixed.** It could have that claim whenever it is listed as alive. That was not tried. The test asks the leader whether it would admit the old machine.

**Test.** `TestARunningServerKeepsItsNameThroughAShortSilenceOfItsLinks`, which is expected to fail.
