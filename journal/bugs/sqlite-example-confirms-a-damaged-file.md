# The SQLite example confirmed a damaged file

Found by an independent, model-run test of the examples.

**How it showed.** The file behind a `uri` was cut short, and the segment was moved. The engine copied the half file and confirmed it. The good copy was
unloaded, and every query failed, with the replica listed online.

**Cause.** `/load` never opened the file or compared it with `content`, and `/segments` listed any file.

**Fix.** A copy gets its name only if it passes SQLite's `quick_check`, is as long as its header says, and has `events.time`. The length is checked
apart, because SQLite reads a last page that is cut short as zeros. A `content` of 64 hex digits must be the file's SHA-256. A source with changes in a `-wal` or `-journal`
file is refused. A replica that fails a query and then that check is renamed, not deleted, so it leaves the listing and is loaded again.

**Test.** `TestTheSQLiteExampleHoldsOnlyFilesThatItCanQuery`, in `test/engine`.

**Cost.** A load reads its file twice.
