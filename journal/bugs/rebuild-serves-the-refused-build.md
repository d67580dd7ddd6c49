# A rebuild that was sent again served the refused build

**Found by** independent, model-run testers of changes and imports.

**How it showed.** A guarded `replace`, or a large import, was refused because a writer had added 5 rows meanwhile. It was built again at the same `uri`, with no `content`,
and sent with the new version. It committed with no load, and answers had 130 rows for 135.

**Cause.** Reservations and stages were named by a hash of the ops, in which the version that the data was built from has no part. A refusal left the reservation in place.

**Fix.** Data with no `content` is also named by its `if_version`, `unchanged_since` or the import's bases (`Change.Source`). A final refusal ends the reservation,
and takes it out of the record for the next leader before the writer is told. Both are needed: a rebuild can follow a 503, and a change may state no version.

**Tests.** `sequencer/testdata/rebuilds.txt`; `TestAnImportResumesOnlyTheStageOfTheSameBuild`.

**Cost.** A reload in those cases. A writer with no `content` whose loads outlast the confirm timeout must keep its `if_version` between tries. The refusal of a slow change waits for one write to etcd.

**A wrong turn.** The record was first guarded by a mutex, held across that write. A wait for it heeded no timeout, and stopped the simulation's clock in one long run of eight. See `TestARefusalIsWithheldWhileTheRecordMayHaveItsLoads`.

**Limit.** The same request, with the same versions, still resumes its loads after a 503, and the same file and base its stage. Nothing tells that from a retry.
