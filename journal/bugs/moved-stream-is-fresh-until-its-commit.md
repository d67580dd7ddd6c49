# A stream that has moved is fresh until its server hears of the commit

**Found by** the model that fixed [progress after a commit](ended-stream-claims-fresh-progress.md).

**How it shows.** A producer moves to a new file without renaming the old one, and a SQL server has not yet heard of the commit. Answers lack the new file's rows, and have fresh `progress`.

**Cause.** To the server, the old file is an idle stream.

**No fix is possible.** Take two histories in which one file stops growing and another appears beside it, with the same bytes at the same times. In one the producer has moved. In the other it is idle, and the new file is another stream's, or a backup.
Until a commit, every server and the store see the same in both. In the second, progress must go on, or its age raises false alerts, and a commit that waits for the present never passes. So it goes on in the first too.
Only the producer can tell them apart, by renaming the old file, or by committing before it writes.

**Tried.** A replica held its progress while the folder had a newer file. That ended the wrong answer, and stopped an idle partition's progress for good.
`TestAnIdleStreamsProgressGoesOnBesideANewFile` is that second history: it writes the very files of the test below.

**Test.** `TestProgressDoesNotPassARowInTheFileThatAStreamHasMovedTo`, which is expected to fail.
