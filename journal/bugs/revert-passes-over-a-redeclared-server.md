# A revert passed over a server that was retired and declared again

**Found by** an independent, model-run tester.

**How it showed.** It left the new state, and named nothing as kept.

**Cause.** It compared the first server's states, which were equal.

**Fix.** The new server is compared with the old, and named as kept.

**Test.** `TestARevertNamesAServerThatWasDeclaredAgainAsKept`.

**Cost.** None.
