# A member that its disk holds up counts as absent

**Problem.** Members that wait for a leader count who else is running. One whose disk is slow or hung answers them from memory, so
[it was counted, and the store stayed down](bugs/one-slow-disk-kept-the-store-down.md).

**The missing fact** was whether a member can take part in raft. One loop in etcd ticks raft's clock, syncs the log, sends the messages and notes the leader.
So a member records that loop's last tick, and reports that it is *held* when the tick is 4 s old, or etcd is loading or stopping.

**Decision.** A member that has had no leader for 3 s decides whether to stop and compare logs as if the held members were dead. That limit doubles with each run that it ends.
The time does not count while too few others are up to compare without a held member.

None of this bears on safety. It decides only when a member stops etcd and whom it asks to be let in, and it may do either at any moment. The comparison itself is unchanged.

| Option | Against it |
| --- | --- |
| Count out members that report `stalled` | That is set only while a member knows a leader and has once been ready, so it misses a hang during a start. |
| Take the leader from raft's own status | Raft's clock stands too. With no successor, a hung leader never steps down. |
| Never count time against a member that is loading | If it never finishes, four sound members of five wait for good. |
| Only double the limit | It ends, but each failed round makes the slow member load again. A load that is 60 s slower would fail five rounds first. |
| Count out held members at once | With five members, two empty disks and one slow log, four are up but cannot compare without the fifth. They would stop it after each load. |
| **Count them out after a limit that doubles, unless too few are left** | With five members, a hung disk costs up to 4 s more than a dead one. |

Only the last was built. The others were rejected on paper, and two of them have a test that they would fail.
