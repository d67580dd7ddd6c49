# A scan of many patterns could not be stopped

**Found by** an independent, model-run tester.

**How it showed.** A statement with 330 `ILIKE` tests kept a server's workers for minutes after its timeout, and another tenant's statements timed out.

**Cause.** Each pattern went through all the rest of a file's texts in one loop, and the scan looked at its context only once in 64 blocks. It runs in the server's own process, so nothing can kill it.

**Fix.** A plan may have 16 patterns, of 1,024 bytes in all. Each tries at most 17,408 texts for one block, and such a plan looks at its context before every block.

**Test.** `TestAPlanMayHaveOnlyAFewShortPatterns`, `TestOneBlockTriesABoundedNumberOfTexts`, `TestAScanWithAPatternStopsAfterAnyBlock`.

**Cost.** DuckDB answers a statement with more patterns, in a worker that can be killed.
