# A SQL server stopped vouching for its copies in silence

**Found by** an independent, model-run tester, by reading [the look at a server's files](sql-server-vouched-for-lost-files.md). No release has it.

**How it showed.** With one file that could not be looked at, a server stood in for no other. It logged nothing, and the store's refusals name only some segment that has no confirmed copy.

**Cause.** The look dropped its errors.

**Fix.** The server logs the error or the look's length once, and logs again when it vouches.

**Test.** `TestAServerThatCannotLookAtACopySaysSoOnce`.

**Cost.** None. The looks themselves took 0.31 of a core on an idle server with 20,000 files, on a busy machine. Fifteen of fifteen drains and an unload that counted on that server passed.
