# A stream that has moved is fresh until its server hears of the commit

**Found by** the model that fixed [progress after a commit](ended-stream-claims-fresh-progress.md).

**How it shows.** A producer moves to a new file without renaming the old one, and a SQL server has not yet heard of the commit. Answers lack the new file's rows, and have fresh `progress`.

**Cause.** To the server, the old file is an idle stream.

**Not fixed.** It cannot know of a new file before the commit names it. A producer that renames the old file stops the progress.

**Test.** `TestProgressDoesNotPassARowInTheFileThatAStreamHasMovedTo`, which is expected to fail.
