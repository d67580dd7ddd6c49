# A resumed import undid a move and a switch-off

An independent, model-run test of imports found it. A large import was interrupted, a writer changed the replicas of segments whose data the file kept, and the next run changed them back without a word.

**Cause.** A run that resumes a stage skipped the check for retries, because it gives way to writers as it commits. But it gives way only to changes of a segment's data.

**Fix.** Such a run is refused like any other retry if it would undo a change of replicas, and so is its dry run: `TestAResumedImportUndoesNoChangeOfReplicas`.
Leaving those lines out instead would also have lost what else they correct, such as a partition's number.

**Cost.** A resume beside the balancer may get 409. Adding `force` then starts a new import, which loads everything again.
