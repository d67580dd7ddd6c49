# Importing an export switched off a replica that was only loading

**Found by** an independent, model-run test that followed up leads from reading the code.

**How it showed.** An export was taken while a server reloaded a segment's only replica. Later it was imported, to bring back another segment. The replica, long since
online, was switched off as if by a writer. Queries stayed refused, and the balancer saw nothing to mend.

**Cause.** A read lists as `offline` both what a writer switched off and what the store is waiting for. In a change, `offline` is always the writer's word.

**Fix.** An export gives what writers asked for, as a revert does: only replicas that were switched off are `offline`, and those that are loading or lagging are among
the `replicas`. The command asks for that with the header `Prefer: export`. A plain read of `/v1/placement` still says what is online.

**Test.** `TestImportingAnExportSwitchesOffOnlyWhatAWriterHad`.

**Not chosen.** Ignoring `offline` in an import where the replica is confirmed: a file could then not switch one off, and a dropped segment would still come back disabled.
A query parameter in place of the header: members of the earlier release would refuse every export during an upgrade.

**What that missed.** The earlier release's exports, and saved plain reads, still switched such replicas off. Nothing in them says which kind of `offline` is meant, so the import does not guess.
An export's lines with `offline` have `"switched_off":true`, and so do those made from Pinot's files. Without that or `force`, a line that would switch a replica off is refused. Replicas that are off already
pass, and so do those on external servers, which never load or lag. `TestAnImportSwitchesOffNoReplicaThatMayOnlyHaveBeenLoading` shows it.

**Cost.** An export does not show which replicas were loading. A program that switches replicas off by import must add the field, which members of the earlier release refuse.
A forced import of an old export still switches them off.
