# Many servers, within every limit, stopped backups and new routers

**Found by** an independent, model-run test of the store at its limits. After an import of 100,000 servers with names of 700 bytes, no
checkpoint could be written.

**Cause.** Every server went in the checkpoint's header, and a chunk may have 64 MiB.

**Fix.** When the header would be too long, and only then, the checkpoint has format 4, whose servers follow in chunks of their own.

**Not taken.** A limit on the servers' total size. It would need a check on each path that adds or labels one, and would leave a store that is
already past it without backups.

**Test.** `TestACheckpointHoldsMoreServersThanFitInOneChunk`.

**Cost.** Older builds cannot read format 4. It is written only for placements of which they could write no checkpoint either.
