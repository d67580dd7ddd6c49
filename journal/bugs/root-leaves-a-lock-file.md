# A refused command left a lock file of root's

**Found by** an independent, model-run tester of the operator's tools.

**How it showed.** After `restore --join` as root on another user's empty folder, the member could not open `member.lock`.

**Cause.** The lock file is made before the folder is read, and only a command that got past that gave its files to the folder's owner.

**Fix.** Every way out does. One that could not read the folder gives back only the lock file, since the path may be a mistake and the rest somebody else's.

**Test.** `TestRootLeavesTheLockFileOfARefusedCommandToTheFoldersOwner`.

**Cost.** None.
