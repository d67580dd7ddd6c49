# A growing copy lost track of its stream

**Found by** an independent, model-run tester.

**How it showed.** A server died with a growing copy, and three commits followed at once. The only replica of the stream's newest segment died later.
The first server could then be retired, though the commits may have sealed only some of its rows. With the commits 8 s apart, that was refused. Release 0.7 does the same.

**Cause.** A list of successors took in later growing segments only for a growing copy that stayed on record. When two commits' entries ended in one revision,
the first one's list left out the newest segment. The dead server's list then took in that incomplete one.

**Fix.** The lists of growing copies that end in a revision follow their streams too.

**Test.** `TestAGrowingCopyFollowsItsStreamHoweverTheLaterEntriesGo`.

**Cost.** None measured. The verdicts are now those that entries ending one by one always gave.
