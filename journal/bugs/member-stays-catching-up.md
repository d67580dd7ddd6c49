# Once, a member that was paused as it started stayed "catching up"

**Still open.** It was found by the project's own earlier runs, once, and [earlier attempts](../safe-return.md#a-member-that-stayed-catching-up) did not reproduce it.

**Tried.** 120 more rounds of `TestAMemberPausedAsTheStoreRestartsCatchesUp`, with the test under the race detector, on 32 cores at a load average of 45 to 160. None stalled.

**What would show it.** The tests keep their logs, but those could not have named the cause, since etcd's warnings are at the debug level. So a member logs
it by itself (`consensus/stuck.go`). Every 10 s until it is ready, it gives raft's term, leader, commit and applied index, and whether it screens messages. After
a minute it gives its goroutines, once. A leader gives its record of any connected member that takes no entries for 10 s. That holds for every test, and for a user's store.
`TestAMemberThatDoesNotCatchUpLogsWhereRaftIs` holds the first of those lines.

**One lead.** The words also cover a wait after raft has caught up: the first read of the log's epoch is tried again for ever, and reports no error meanwhile.
The goroutines would tell the two apart.
