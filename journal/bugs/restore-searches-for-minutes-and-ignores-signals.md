# A restore searched for minutes, and ignored signals

**Found by** an independent, model-run test of the fixes to restores.

**How it showed.** A table of 100,000 segments stayed inexact, with 130 changes of `uri` and a recovery since the backup. `restore` took 343 s on a busy machine, though sent SIGINT at 20 s.

**Cause.** [The search for what an earlier restore undid](second-restore-brings-back-an-undone-uri.md) rebuilt the whole table's origins for each try, and never looked at its context.

**Fix.** A table's digest of origins is a sum. Segments with no step in the trail are added up once, and each try adds only the others. The context is checked before each try.

**Test.** `TestTheSearchForWhatWasUndoneEndsWithItsContext`, in `internal/store/backup`. No test times the search.

**What is left.** If most of a large table's segments were added or changed since the backup, each try still reads most of it.
