# A router whose connections went dead just after a stall answered without a due change

**Found by** an independent, model-run test of the feed.

**How it showed.** The store stalled for 1 s, and half a second later a proxy stopped passing bytes on a router's open connections.
The router gave complete, unmarked answers without a change for up to 2.35 s after its acknowledgement, at a round trip of 150 ms.

**Cause.** [The second sessions](router-misses-deadline-when-its-connections-go-dead.md) from the stall were still open, and died with the first. The router asked over them, and counted as cut off without having tried a new connection.

**Fix.** Each silence gets a connection that was begun within it. A second session from before the last contact is replaced after 700 ms, also if it is still being opened.
The old one is left to end by itself, since on a slow link its answers may be on their way.

**Test.** `TestAFollowerTriesANewConnectionInEachSilence` in `feed`.

**Cost.** One dial to each member for each silence of 700 ms, where silences close together had shared one.
