# A large revert to a strict table's old scheme was refused

**Found by** an independent, model-run test of the fixes to imports and reverts. No release has it.

**How it showed.** A run took `strict_groups` off a table, changed its partition function and renumbered its segments. A large revert of that was refused for splitting a partition, though no segment changed its server.

**Cause.** A revert moved segments in two passes if their table was strict either now or before the run. [An earlier fix](large-revert-renumbers-before-its-scheme.md) put the settings ahead of the second pass,
so the table was strict again while it had segments of both numberings.

**Fix.** Only a table that is strict now has two passes, as in an import. One that is to become strict has plain moves, and its settings follow them.

**Test.** `TestALargeRevertRenumbersATableBeforeItMakesItStrictAgain`, with and without data to switch.

**Cost.** None known.
