# A Pinot table that had a lineage took an empty one

An independent, model-run test of imports found it. Given the other half's lineage, which was rightly empty, an import brought back replaced segments, and their rows counted twice.

**Cause.** The fix that asked for an empty lineage's HTTP headers removed the older check, as if headers replaced it. They show that a request succeeded, and not which table it was for.
The older check's test was changed to pass, and no longer held its promise.

**Fix.** Both checks apply: `x_pinot_has_lineage` is back, and so is the test, "a lineage does not become empty" in `TestPinotsImportKeepsAnswersRight`.

A proxy's reply to `CONNECT`, with `Content-Length: 0`, also passed for an empty lineage. One whose status speaks of a connection, or that has `Proxy-Agent`, does not:
`TestAFirstImportDoesNotTakeAFailedRequestForAnEmptyLineage`. A proxy that says only `200 OK` looks just like the controller, so the manual's command has curl leave those replies out.

**Cost.** A table that Pinot has made anew needs `--trust-view` once.
