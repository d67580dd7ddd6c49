# A key lost its line ending on the command line

**Found by** an independent, model-run test of the fixes to the Pinot import, the examples and the query commands.

**How it showed.** `--keys` dropped a leading or trailing newline, and turned a quoted CRLF into LF, so the query read another key's partition.

**Cause.** A list flag is read as CSV, which skips blank lines and normalises line endings.

**Fix.** Such a list is refused. A quoted newline is kept.

**Tests.** `TestAFlagMeansWhatWasTypedOrIsRefused`.

**Cost.** A key with CRLF in it can be sent only through the API.
