# `sync` took the file that it opened for the one that it had listed

**Found by** an independent, model-run tester.

**How it showed.** A folder that was swapped in during a pass gave 508 rows for 1,008. One old read from S3 kept old rows for good. An object that was overwritten and restored stopped its table's sync, and one that was overwritten during a read failed the pass.

**Cause.** What was read was remembered under the listing's stamp, unchecked. No listing said which folder it was of.

**Fix.** An open file must have the listing's stamp, and each folder the identity that it had. Otherwise, or on a 412 or a 404 in a read, the pass begins again.

**Tests.** `TestAFolderThatIsSwappedInIsPublishedWithAllItsFiles`, `TestBytesAreNotRememberedUnderTheStampOfOthers`, `TestAnOverwriteShowsWhetherItComesBeforeAnObjectIsOpenedOrAfter`.

**Cost.** None.
