# A Pinot view was taken as whole, with only a note

**Found by** the project's own earlier runs.

**How it showed.** A view alone counted both sides of a replacement, and left out segments whose servers were all down. An empty lineage, as
a failed request leaves it, read as nothing replaced. A column of days outside UTC ended a range up to 23 hours early.

**Cause.** The importer printed what it could not check, and went on.

**Fix.** `import` refuses a table unless a file lists all its segments and a lineage is given, or `--trust-view` is. A table is marked once Pinot
has a lineage for it, and an empty one is then refused. [The range has its own account](a-row-from-1970-cuts-the-last-day-off-a-segment.md).

**Tests.** `TestPinotsImportKeepsAnswersRight`, "files that cannot show every segment need trust" and "a lineage does not become empty".

**Not fixed.** The controller's reply for no lineage is an empty body with status 200. So on a table's first import, with no merged
segments, no file tells it from a failed request. Refusing it would refuse most tables. `tidemark up` still takes a view as it stands, since
it only starts a trial cluster.

**Cost.** A script that imports a view alone needs more files or `--trust-view`, even for a dry run. Every view is converted in memory before it
is sent.
