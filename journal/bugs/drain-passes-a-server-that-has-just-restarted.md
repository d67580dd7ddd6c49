# A drain passed a last copy on a server that had just restarted

**Found by** an independent, model-run test of the known weak spots.

**How it showed, and why.** A restart makes every copy `kept` until the store has compared the server. A drain in that moment found no `released` copy, and passed.

**Fix.** A drain is refused while any segment lacks a confirmed copy elsewhere, whatever its server says. `ops/testdata/drains.txt` shows it, and [the account of drains](drain-clears-only-copy.md) has the rest, with the cost.
