# A restore died in a removed member's folder

**Found by** an independent, model-run tester of the fixes to members and restores.

**How it showed.** After `member remove`, `restore` in that member's folder panicked with `removed all voters`.

**Cause.** To read a log, etcd is run alone with every other voter removed. This log had removed its own member too.

**Fix.** The log's voters are read first. The command refuses, and says to rename the folder.

**Tests.** `TestARestoreInARemovedMembersFolderSaysWhatToDo`.

**Cost.** 31564537 restored there with no renaming, and gave the log up unnamed.
