# A file whose page checksum failed replaced the sound copies

**Found by** an independent, model-run tester.

**How it showed.** One bit of a published file flipped. `sync` took it for an overwrite, every server loaded it, and sums were wrong.

**Cause.** Servers relied on decoding to find damage. DuckDB reads no page's checksum, and most flipped bits decode.

**Fix.** A server runs `parquetfile.CheckPages` on what it has fetched. Of 247 files from apache/parquet-testing it refuses three, each made to be corrupt. Without checksums, damage that decodes [cannot be told from an overwrite](../settling.md#what-no-design-can-tell).

**Tests.** `TestAFlippedBitInAnyPageIsFound`, `TestAFileWhoseChecksumFailsReplacesNoSoundCopy`.

**Cost.** One more sequential read at each load.
