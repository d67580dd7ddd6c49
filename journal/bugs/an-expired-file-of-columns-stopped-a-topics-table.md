# An expired file of columns stopped a topic's table

**Found by** an independent, model-run tester.

**How it showed.** A bucket's rule deleted `_columns/HASH.json`. Sealing stopped, and after servers had restarted every statement was refused.

**Cause.** The file was saved only when the columns changed.

**Fix.** `ingest` looks for it every 10 s, and saves it again from the table's settings.

**Test.** `TestTheFileOfATablesColumnsIsSavedAgainOnceItHasGone`.

**Cost.** One small read for each table every 10 s.
