# A restore trusts a range that was corrected

**Found by** a model testing real processes.

**How it showed.** After a backup, a segment was replaced by one with a mistaken range, which a `put` then corrected. The restore listed the first and offered the second as safe to add. Its rows were then counted twice.

**Cause.** An orphan had to be shown beside each listed segment that shares a time with it. But no server hears of a correction, and no backup of a later one.

**Fix.** If the lost segment or a listed one may have a content, and so a corrected range, a current server must keep every listed segment of the table (`backup/spans.go`). Otherwise the lost one is `unknown`.

**Test.** `TestNoOrphanRestsOnARangeThatAWriterMayHaveCorrected`.

**Cost.** In a table with contents or URIs, any lost drop, such as one by retention, moves the lost adds from `orphans` to `unknown` and `once_listed`.
