# A prune of a part passed a later cover

**Found by** a model-run tester.

**How it showed.** An import, or a `replace` with `unchanged_since` and nothing to add, took history that had been covered since it was read. Complete answers lost those rows.

**Cause.** An import was judged only by what it added, and a change only by `if_version`.

**Fix.** Such a replace makes the claim of a guarded drop. An import compares what it takes, too, with the time covered since its base. It cannot share the claim, since its changes carry the version on which it was checked, and not its base.

**Test.** `TestAPruneTakesNoPartThatWasCoveredSinceItsBase` and `TestAReplaceTakesNoPartThatWasCoveredSinceItWasRead`.

**Cost.** An import that takes history on both sides of a new cover is refused too. The import's check needs its base to be in the log.
