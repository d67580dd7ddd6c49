# A suggested command was printed after an escaped tab

**Found by** an independent, model-run test of the fixes to the Pinot import, the examples and the query commands.

**How it showed.** `tidemark quer` suggested `\u0009query`.

**Cause.** Errors are escaped so that they cannot drive a terminal, and that took in cobra's indentation.

**Fix.** Tabs are kept, as line feeds are.

**Tests.** `TestAnErrorKeepsItsIndentation`.

**Cost.** None.
