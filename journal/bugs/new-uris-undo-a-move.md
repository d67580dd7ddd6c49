# An import of new URIs undid a move, once its base had left the log

**Found by** an independent, model-run tester.

**How it showed.** It also switched a switched-off replica back on.

**Cause.** Only lines that did nothing but move were held back when the log could not show later moves.

**Fix.** Then any line that keeps its data keeps its servers.

**Test.** `TestNewURIsUndoNoChoiceOfServersOnceTheBaseHasLeftTheLog`.

**Cost.** None.
