# A SQL server vouched for copies that its disk had lost

**Found by** an independent, model-run tester. 0.7 has it.

**How it showed.** Twenty files vanished from one server's disk, and nobody queried them. Four seconds later their other replicas were taken off. Six to twelve segments ended up on no disk.

**Cause.** The server vouched from its memory. Only a statement, a restart or the scrub looked at a file, and a round of the scrub takes over an hour for 100 GB.

**Fix.** It looks at the inode, size and time of change of every file twice a second, and each heartbeat is dated by the start of the last whole look. The store's limit of 3 s on a server's word thus covers the files.
A description that has gone is written again, since a restart would delete the copy without it.
The store could instead ask for a look at just the successors. But those may be ranges of millions on every server, and each unload would wait for a round trip.

**Tests.** `TestALookGivesUpACopyWhoseFileHasGone`, `TestAServerThatCannotLookAtACopyDoesNotVouch`, `TestACopyWhoseDescriptionHasGoneOutlastsARestartAfterALook`, `TestAServersWordIsAsOldAsItsStoragesLastLook`.

**Cost.** Two `stat` calls for each copy in each look. `BenchmarkLookAt2000Copies` took 32 ms on a machine that was several times overloaded, which is 6% of a core. A server whose look takes over 3 s stands in for no other.
Damage that leaves no trace in a file's times is still found only by a statement or the scrub.
