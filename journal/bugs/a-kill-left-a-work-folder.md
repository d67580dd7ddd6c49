# A kill left a work folder

**Found by** a model, from reading `ingest`. `sync`, and the reader of Delta checkpoints, had the same fault.

**Cause.** Each made a folder in `TMPDIR`, and removed it only as it ended.

**Fix.** `internal/workdir` locks each folder, and the system ends that lock with its process. Whoever makes a folder first removes those that nobody has locked.
A process id in the name was not used, since containers that share a volume repeat ids. The folders have a new prefix, since the last release takes no lock and may be running.

**Test.** `TestAFolderStaysWhileItsProcessLivesAndGoesOnceThatIsKilled`.

**Cost.** A listing of `TMPDIR` for each folder. What an earlier release left there stays.
