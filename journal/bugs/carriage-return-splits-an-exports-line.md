# A carriage return split an export's line

**Found by** an independent, model-run tester.

**How it showed.** An engine wrote valid JSON with CRLF. Python's, Java's and Node's line readers saw 17 lines for 3 results.

**Cause.** The router turned LF in a result into a space, and left CR.

**Fix.** It blanks both. In valid JSON either can only be white space.

**Test.** `TestAStreamedResultIsPutOnOneLine`.

**Cost.** One more search for a byte in each result.
