# A link to the latest file was published as data

**Found by** an independent, model-run tester.

**How it showed.** A writer added a file and pointed `latest.parquet` at it during a walk. Its rows were published under the link's name, with no `dt`, and the next pass called the table broken.

**Cause.** A link was a second name only if that walk had met its target.

**Fix.** It is one if its target is below a folder that the walk covers, and is not hidden there. That holds for links to folders too.

**Test.** `TestALinkToWhatCameDuringAWalkIsStillASecondName`.

**Cost.** None.
