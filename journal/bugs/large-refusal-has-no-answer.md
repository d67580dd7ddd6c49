# The Go client gave a large refusal with an empty answer

**Found by** an independent, model-run tester.

**How it showed.** A refused route of 30,000 segments had no status, version or missing segments.

**Cause.** The body of every error was cut at 1 MiB, and then did not parse.

**Fix.** A router's refusal is read whole, as its other answers are.

**Test.** `TestALongRefusalComesWithItsAnswer`.

**Cost.** None.
