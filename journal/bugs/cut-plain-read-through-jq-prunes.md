# A plain read that broke off is pruned from after jq

**Found by** the model that fixed [the same fault in exports](cut-export-through-jq-prunes.md).

**How it shows.** A plain read of the placement, or an export by 31564537, breaks off and goes through `jq` into `import --prune`. The segments past the cut are dropped. Use this build's `tidemark export`.

**Cause.** Its mark that more lines follow is a space, which JSON tools remove.

**Not fixed.** A plain read's lines must stay valid in a `put`, so they did not get an export's field. To demand a mark on the last line would refuse every file that is already saved.

**Test.** `TestAPlainReadThatIsCutAndThenCompactedIsNotPrunedFrom`, which is expected to fail.
