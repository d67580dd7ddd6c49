# A reverted load's types stayed with no warning, in three more ways

**Found by** an independent, model-run tester of [the first fix](rollback-keeps-a-bad-loads-types.md).

**How it showed.** `max(price)` was "9" in place of 100, with no mark.

- Beside `sync --watch`, a plain folder's mark was gone at the next look, or was never set because the table was `behind` already.
- Two loads had text. The first file went, and a revert of the second load found the columns unchanged, so it marked nothing.
- An import that only brought a file back marked nothing either. Statements that read its wider column were refused, and nothing said to run `sync`.

**Cause.** The doubt was only a `behind` state, and a watcher ends that once the files are equal. It does not work out a plain folder's columns. The store also judged by whether the reverted versions had set them.

**Fix.** The mark records the doubt apart from the state, and only a pass that works out the columns ends it. Any import that changes a synced table's files sets it.
So does a revert that changes them, if it keeps other columns than the table had, or if a later writer has taken a file.

**Test.** `TestOnlyAPassThatWorksOutTheColumnsEndsADoubtOfThem`, `TestASyncedTableIsDoubtedWheneverItsColumnsMayNotSuitItsFiles`.

**Cost.** A few more reverts and imports warn until the next `sync`. A watcher of 0.7 still ends the doubt.
