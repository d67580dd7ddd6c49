# A drain passed a last copy that was an orphan

**Found by** an independent, model-run test of the sidecar and the Go packages.

**How it showed, and why.** After a restore, or the loss of `holder.json`, a server calls every unlisted copy an `orphan`. The drain looked only for `released` ones, so it passed the only copy of a listed segment.

**Fix.** A drain is refused while any segment lacks a confirmed copy elsewhere, whatever its server says. `ops/testdata/drains.txt` shows it, and [the account of drains](drain-clears-only-copy.md) has the rest, with the cost.
