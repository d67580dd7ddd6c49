# A manifest was never published while jobs outpaced a listing

**Found by** an independent, model-run tester.

**How it showed.** With a listing of 1.6 s and a job each second, a table had 1 of 46 jobs after 45 s.

**Cause.** A pass began again unless the manifest stayed the same through a whole listing.

**Fix.** If the manifest has moved on since the listing, the pass asks for its entry alone, and reads that one. It then goes on with it. It begins again only if a file is not as listed and a later manifest may be why. On a busy machine the same table had 30 jobs after 45 s.

**Test.** `TestAManifestIsPublishedThoughAJobEndsDuringEachWalk`.

**Cost.** One more request when the manifest has moved on.
