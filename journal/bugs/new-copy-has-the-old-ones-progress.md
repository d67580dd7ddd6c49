# A new copy counted with the progress of the one just unloaded

**Found by** an independent, model-run tester.

**How it showed.** A stream moved back to a server as its copy there was unloaded. The move was made before the new copy had read a row.

**Cause.** The confirmation came before the next report.

**Fix.** The holder takes the progress back when a copy goes.

**Tests.** `TestAStreamThatMovesBackAsItsCopyIsUnloadedWaitsForTheNewCopy`.

**Cost.** One more report for each such unload.
