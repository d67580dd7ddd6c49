# A transfer between members waited for good on a hung one

**Found by** an independent, model-run tester. The fetch was shown on real processes. The sending was only read.

**How it showed.** A member that had lost its disk said "loading the log" for as long as the disk of the first member by name hung, though three sound members had the checkpoint.

**Cause.** A call to a member ends when that member falls silent, and a hung one goes on streaming its progress from memory.
etcd has the same gap when it sends a database: it sets no limit, and meanwhile holds a read transaction and keeps all of raft's log in memory.

**Fix.** A fetch that brings nothing for 3 s goes on to the next member, and logs which one failed. The limit doubles each time, so a slow member that has the only file is waited for in the end.
The sending of a database ends after 30 s in which the receiver takes nothing, or gives no reply at the end.

**Test.** `TestAWipedMemberGoesPastOneThatDoesNotSendItsFile`, `TestADatabaseIsSentOnlyWhileItsReceiverTakesIt`.

**Cost.** A refill is 3 s later for a hung member that is asked first. A member that is paused for over 30 s is sent its database again from the start.
