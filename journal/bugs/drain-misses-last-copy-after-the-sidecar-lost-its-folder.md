# A drain passed a last copy whose sidecar had lost its folder

**Found by** the project's own earlier runs.

**How it showed, and why.** A sidecar with an empty folder does not report the ids that only its engine has. The drain took that empty account for whole.

**Fix.** A drain is refused while any segment lacks a confirmed copy elsewhere, whatever its server says. `ops/testdata/drains.txt` shows it, and [the account of drains](drain-clears-only-copy.md) has the rest, with the cost.
