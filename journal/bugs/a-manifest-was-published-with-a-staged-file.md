# A manifest was published with a staged file of the next job

**Found by** an independent, model-run tester.

**How it showed.** One job staged a file before another's manifest, and put it over a listed file of the same size 2 s after, while the watcher was down. The table had half of each job, with no mark.

**Cause.** A file's date was taken for the time at which it got its name. A rename keeps a date, and S3 dates an upload in parts by its start.

**Fix.** On a disk, a file that replaces one of the table's must have a ctime no later than the manifest's. In S3 a watcher holds the table if an upload in parts, which its ETag shows, has replaced an object at the same size. So that such jobs can still be followed, a manifest may give each object's `etag`, which then decides alone.
The tester's stand-in gave such an upload a plain ETag. It was changed to end in the number of parts, as Amazon's does.

**Test.** `TestAManifestIsNotPublishedWithAFileThatWasStagedBeforeItAndRenamedAfter`, `TestAnObjectWhoseDateDoesNotShowItsJobIsKnownOnlyByItsETag`.

**Cost.** A job that overwrites objects at the same size in parts, as pyarrow may, needs ETags or a run of `sync`. A `chmod` of overwritten files after their manifest holds the table too.

**Still open.** With no ETags, a file whose name or size is new to the table may be overwritten at that size by the next job, in one of these ways. Its listing is then the same as after the first job alone. To hold every such file would stop each job that writes its manifest at once, or uploads in parts.
