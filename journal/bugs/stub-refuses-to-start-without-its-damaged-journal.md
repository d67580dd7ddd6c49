# A stub refused to start without its damaged journal

**Found by** a model, in the course of other work.

**How it showed.** A stub whose `replicas.log` had a damaged first line said to move the file aside. It then refused the folder as a real engine's.

**Cause.** A folder with `holder.json` and no journal is how a stub knows the folder of an engine of an earlier release, which left no mark.

**Fix.** The advice is to put an empty file in the journal's place, and a stub takes an empty file for a new journal. The guard for engines' folders is unchanged.

**Test.** `TestAStubStartsOnceItsDamagedJournalIsReplacedAsAdvised`.

**Cost.** A journal that a fault has cut to nothing is no longer refused. The store orders its replicas again, as it does after any other cut.
