# Replies from S3 were taken on trust

**Found by** an independent, model-run tester.

**How it showed.** A proxy's page with status 200 emptied every table. A page that named itself as the next took all memory. A body that stalled stopped all tables, with nothing logged.

**Cause.** minio-go decodes any XML as a listing, follows any token, and bounds only the wait for headers.

**Fix.** A transport checks each page's root and token, and ends a body that brings nothing for 30 s. A listing fails at a key that it has had, or that lacks its prefix.

**Tests.** `TestAListingOfABucketIsTrueOrAnError`, `TestAReplyMayBeSlowButNotSilent`.

**Cost.** Each page is parsed twice.
