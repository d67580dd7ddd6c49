# A stream's footers filled a worker, and a small statement was blamed

**Found by** an independent, model-run tester.

**How it showed.** Beside four streams, a worker grew by 2 to 3 MiB a second. After a minute, a statement of 50 MiB was rejected for needing more than 256.

**Cause.** DuckDB keeps the footer of each file that it has read, and each poll writes a new file. The pool judged a statement by all that its worker had.

**Fix.** A worker is ended if it keeps over a quarter of `--memory`, and over 64 MiB, as it becomes idle. A statement is judged by what its worker has gained.

**Tests.** `TestAWorkerDoesNotFillUpWithTheFootersOfFilesThatAreGone`.

**Cost.** One read of `/proc` for each connection, and a new worker after a large statement.
