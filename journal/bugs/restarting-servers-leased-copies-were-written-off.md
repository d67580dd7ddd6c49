# A restarting server's copies were written off just before they were leased

**Found by** an independent, model-run tester. 0.7 has it.

**How it showed.** A server with 600 segments stopped for a restart, and two compactions replaced them. Three seconds later a client named the version before. The server returned and unloaded all 600 under that lease, and each page was then refused as incomplete.

**Cause.** A silent server's entries gave way to heirs once it had over 512, unless a lease kept them already. A later lease keeps only copies that have an entry.

**Fix.** No sealed entry is written off so until its version is a grace period old, by the clock of the term that meets it. No lease can begin on it after that.

**Tests.** `TestALeaseKeepsTheManyCopiesThatLeftARestartingServerJustBeforeIt`. `TestACopyStaysWhenItsServerReturnsAfterItsEntriesWereSummedUp` waits that much longer for its entries to be summed up.

**Cost.** A dead server's entries last a grace period longer, and as long again after each election.
