# A slow pass dropped a file after a later pass had found it

**Found by** an independent, model-run tester.

**How it showed.** A file was deleted and put back. A second `sync` exited with 0, and then the first committed its drop: 100 rows for 200.

**Cause.** A pass with nothing to do made no version, so the older one's `if_version` held.

**Fix.** A pass sets `x_sync_pending` before its last listing. Any pass that ends removes it, which refuses the older one. The tester's case knew the last listing by a gap of 3 s before it, and was adapted to the new waits.

**Tests.** `TestAnOlderPassDoesNotUndoOneThatHadNothingToDo`.

**Cost.** One more version, listing and read of the table for each pass that changes something.
