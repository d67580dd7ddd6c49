# A sidecar that had lost its folder unloaded a growing segment's only rows

Found by an independent, model-run check of a record of clients' requests.

**How it showed.** A growing segment had one replica, and its stream was out of reach. Its sidecar lost its folder, loaded a spare, and at once
unloaded the copy that had the rows. Answers were complete, with no rows.

**Cause.** A growing load returns before it has any rows, and the sidecar took it for a copy.

**Fix.** The stray goes only once the spare has its progress, and the spare only once the reloaded id has the spare's. The id is not confirmed
until then. Both copies go on growing, so the new one has 300 ms to get where the old one was. One that reports no progress has not caught up with anything.
While it waits, the load fails with that reason and is tried again, which frees its loader. Those tries send no second `/load`, for which an engine might start again.

**Test.** `TestAGrowingCopyGoesOnlyForOneThatHasCaughtUp`, in `internal/sidecar`.

**Cost.** After a lost folder, a growing replica is offline until its stream has been read twice, and for as long as the stream is out of reach.
