# Steady moves stopped a large import while it staged

An independent, model-run test of imports found it. With loads of half a second and 60 moves a second, every run of a file whose lines named no servers ended with "other changes kept altering the same segments".

**Cause.** The sequencer gave each such line the servers of the head. A move of any of a part's thousands of segments, during the wait for loads, cost it another wait, and it has eight.
Moves gave way only at the switch. The test of that had external servers, for which nothing waits.

**Fix.** The import names the servers itself as it stages, so a part waits once. It already staged again, before the switch, whatever had moved.
`TestALargeImportOutlastsMovesWhileItsLoadsAreAwaited` shows it.

**An import whose data fits in one change** is not staged, and was refused in the same way. Once moves have cost it three rounds of loads, further moves in its tables get 503 `busy` until it has committed or failed, as they do for a switch.
Staging it after all was not chosen: its moves and its data would no longer share a version. `TestASmallImportOutlastsMovesWhileItsLoadsAreAwaited` shows it.

**Cost.** Those lines are parsed once more, and their parts carry servers' names.
