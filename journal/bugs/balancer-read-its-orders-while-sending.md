# The balancer read its orders while it was sending

**What happened.** The race detector stopped 5 of 47 loaded runs of a test with two balancers. Without the detector, Go can end the process for such a use of a map. No release has it.

**Cause.** A round's changes are sent together, and each one that is made edits the planner's orders. The loop that started them read those orders, to name the next change.

**Fix.** All the changes are named before the first is sent.

**Test.** `TestEveryChangeOfARoundForHeatIsNamedSoAndStruckOff` sends 16 changes to a store that answers at once. With `-race` it failed 6 runs of 6 before the fix.
