# Other names beside a log stopped its table

**Found by** an independent, model-run tester.

**How it showed.** A Delta table whose folder had a plain file named `metadata` was refused. From reading the code: so was an Iceberg table while its writer's temporary `UUID.metadata.json` began with eight decimal digits, and a Delta checkpoint with a part that lacked a kind of action.

**Cause.** The first was taken for a folder that could not be listed, the second for a commit, and the third failed its query.

**Fix.** The first two are no part of a log. A part is asked only for the columns that it has.

**Test.** `TestOtherNamesBesideALogAreNoPartOfIt`, `TestACheckpointsPartMayLackAKindOfAction`.

**Cost.** None.
