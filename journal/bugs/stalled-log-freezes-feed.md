# A blocked standard error froze the feed

**Found by** an independent, model-run test of the router.

**How it showed.** A router's standard error was a pipe that nobody read. At its next line the router stopped following. It went on answering `complete` on the old version, and larger changes were never acknowledged.

**Cause.** The feed's loop wrote the log itself, as did the event loops and the members. The session went on saying `Busy`, and members kept believing the router's last report of a clear way.

**Fix.** [The lease](no-hold-after-one-way-cut.md) ends the old answers. `logqueue` ends the hang: lines are written by another goroutine, for every command, and for a logger given to `feed` or `router`.
A caller waits up to 100 ms for its line, and not at all once the log is stalled. A queue that nobody waits for was the other choice, but it loses the last lines before a crash, and needs a flush at every exit.

**Tests.** `TestABlockedLogDoesNotStopTheFeed` in `feed`, and `TestABlockedLogCostsOneShortWaitAndSaysWhatItDropped`.

**Cost.** A goroutine switch for each line. Past 4,096 queued lines, a stalled log loses lines, and is told how many.
