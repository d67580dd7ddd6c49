# An unload that was only allowed erased its entry

**Found by** an independent, model-run tester.

**How it showed.** A server restarted between a leave and its unload. When the successor was lost later, the server was drained and the last copy unloaded.

**Cause.** An inventory left out copies that were being loaded or unloaded. The store also took a leave from an earlier run for an unload.

**Fix.** A copy is reported from the start of its load until an unload has succeeded. A leave explains its absence only within the same run.

**Tests.** `TestAnUnloadThatWasAllowedLongAgoTakesNoLastCopy`, with a restart.

**Cost.** A server that restarts just after an unload keeps heirs for that copy.
