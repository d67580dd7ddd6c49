# `ingest` stopped sealing once its work folder was cleaned

**Found by** an independent, model-run tester.

**How it showed.** A cleaner of `TMPDIR` removed the empty folder, and each later write failed.

**Cause.** The folder was made once.

**Fix.** It is made and locked again before a write that finds it gone. Pieces that went with it count as damaged.

**Test.** `TestSealingOutlastsTheRemovalOfItsWorkFolderAndEmptiesTheTape`.
