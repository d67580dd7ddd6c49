# A stopping bucket server emptied a table

**Found by** an independent, model-run tester.

**How it showed.** As SeaweedFS stopped, it answered listings with 200 and no keys for 10 s. `sync` then dropped all of a table's rows, and a watcher called an append-only table broken.

**Cause.** Only a listing was asked whether a file had gone.

**Fix.** Before a pass drops an object, forgets a manifest or calls a table broken, it asks for each name that the listing lacks, and must hear that it is not there. One name would not do, since a short listing can coincide with a real delete.

**Test.** `TestNoFileIsDroppedOnAListingsWordAlone`, `TestNoManifestIsForgottenOnAListingsWordAlone`. On a busy machine none of 89 stops of SeaweedFS gave that listing, so the tester's steps were run with a stand-in for those replies. 0.7 emptied the table there, and this build kept it.

**Cost.** One request for each object that is dropped, 16 at a time. A reply of 403 counts as gone, since S3 gives that for a missing key to a user with no right to list the whole bucket.
