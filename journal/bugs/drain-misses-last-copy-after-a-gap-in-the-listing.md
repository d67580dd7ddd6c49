# A drain passed a last copy that its engine had left out of one listing

**Found by** an independent, model-run test of the sidecar and the Go packages.

**How it showed, and why.** An engine could not reach a file for 3 s. Its sidecar forgot the unlisted copy, and the drain, which trusted the sidecar's account, passed the server.

**Fix.** A drain is refused while any segment lacks a confirmed copy elsewhere, whatever its server says. `ops/testdata/drains.txt` shows it, and [the account of drains](drain-clears-only-copy.md) has the rest, with the cost.
