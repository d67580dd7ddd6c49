# Six bad bytes in a footer crashed `sync`, and a sound footer was called damaged

**Found by** two independent, model-run testers, one with randomly damaged files and one with public files.

**How it showed.** Garbage in a list's length made `sync` ask for about 200 GB and die, and under `up` every node with it.
A footer whose metadata had a key with no value, which the format allows, held its table for good.

**Cause.** `sync` decoded the whole of parquet-go's `FileMetaData`. That decoder makes a list before it reads an item, recurses to any depth, and requires the value.

**Fix.** `sql/parquetfile` first skips over the footer at a bounded depth, which shows that each list has its items. It then decodes only the fields that it uses.

**Tests.** `TestNoFooterTakesAllMemoryOrStack` and `TestAKeyInAFooterNeedsNoValue`.

**Cost.** A footer is passed over twice, in memory.
