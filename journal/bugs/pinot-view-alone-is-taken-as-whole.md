# A Pinot view was taken as whole, with only a note

**Found by** the project's own earlier runs.

**How it showed.** A view alone counted both sides of a replacement, and left out segments whose servers were all down. An empty lineage, as
a failed request leaves it, read as nothing replaced. A column of days outside UTC ended a range up to 23 hours early.

**Cause.** The importer printed what it could not check, and went on.

**Fix.** `import` refuses a table unless a file lists all its segments and a lineage is given, or `--trust-view` is. An empty lineage counts
only with HTTP headers, as `curl -i` saves them, that show status 200 and a length of 0. [The range has its own account](a-row-from-1970-cuts-the-last-day-off-a-segment.md).

**Tests.** `TestPinotsImportKeepsAnswersRight`, "files that cannot show every segment need trust" and "a lineage does not become empty". `TestAFirstImportDoesNotTakeAFailedRequestForAnEmptyLineage`.

**What was tried.** The controller's reply for no lineage is an empty body with status 200 (`PinotSegmentRestletResource`). A mark on tables that have had a lineage caught a later
failure, but not one at the first import, or just after the first replacement. Refusing only where ranges overlap would miss a refresh of the whole table.

**Limit.** `tidemark up` still takes a view as it stands, since
it only starts a trial cluster.

**Cost.** A script that imports a view alone needs more files or `--trust-view`, even for a dry run. One that saves an empty lineage must add `-i`. Every view is converted in memory before it
is sent.
