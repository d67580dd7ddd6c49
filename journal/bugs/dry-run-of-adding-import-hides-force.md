# A dry run passed imports that the real run refused

An independent, model-run test of imports found it. There were four kinds.

| The real run was refused | Why the dry run passed | Test |
| --- | --- | --- |
| For an add that splits a strict partition, or is on draining servers alone | An import that only added was not rehearsed | `TestADryRunOfAnImportThatOnlyAddsIsRefusedAsTheRealRunIs` |
| Over a hybrid table's boundary | The rehearsal ignored refusals from working a change out | `TestADryRunForeseesARefusalOverAHybridBoundary` |
| As a retry that would undo a writer | It did not read the record of open imports | `TestARetriedImportUndoesNoChangeOfReplicas` |
| For a move to stopped servers alone | The file's check asked for a running server only for new data | `TestADryRunForeseesThatStoppedServersConfirmNoMove` |

Each cause is removed. An import from Pinot checks itself by a dry run, so a refused retry commits no settings first: `TestARefusedRetryOfAPinotImportCommitsNoSettings`.
If its segments fail after its first settings all the same, the error says that those are committed.

**Limits.** A forced retry is refused only once, which a dry run cannot record, so a forced dry run does not foresee it. A Pinot import that must first change settings cannot judge a boundary beforehand, since that rests on them.

**Cost.** A dry run of a large first import takes the member about as much memory as the real one.
