# `sync` emptied a table whose folder was away

**Found by** an independent, model-run tester.

**How it showed.** An unmounted bind mount, a new empty volume, a mount point with an empty subfolder, and `up` with a mistyped prefix each dropped rows. And once a folder had been replaced by an equal copy, deleting its files dropped none.

**Cause.** A mount was known by its device, and a folder by its inode's number, recorded only beside other changes. A subfolder counted as a file. `up` took any folder for the moved one.

**Fix.** A mount point is known by `statx`, and a folder by its volume, inode and birth. A pass records a new identity even if nothing else has changed. Only files show that a folder is meant. A moved folder must have one of the table's files.

**Tests.** `TestFoldersDoNotShowThatAVolumeIsThere`, `TestAFolderHasMovedOnlyIfItHasOneOfTheTablesFiles`, `TestAFolderThatWasCopiedCanStillBeEmptied`. Real mounts need privileges, so only the tester's case has them.

**Cost.** One version when a folder is replaced, or another machine first syncs it.
