# An add with no version commits after a rebuild that has its rows

**Found by** the model that fixed [the guarded add](add-commits-after-a-guarded-rebuild.md).

**How it shows.** An `add` with no `if_version` commits after a rebuild that read its file. Its rows count twice.

**Cause.** A write with no version claims nothing.

**Not fixed.** The request is the same whether or not the rebuild read its file. Any rule doubles the rows in one case, or turns them away in the other.

**Test.** `TestAnAddWithNoVersionDoesNotDoubleARebuildThatReadItsFile`, which is expected to fail.
