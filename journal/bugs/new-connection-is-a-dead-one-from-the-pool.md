# A router's new connection to the store was a dead one from its pool

**Found by** an independent, model-run test of the feed.

**How it showed.** A proxy stopped passing bytes on a router's open connections, within a minute of its fetching a checkpoint from the only member.
The router gave complete, unmarked answers without a change for up to 2.45 s after its acknowledgement.

**Cause.** [The second session](router-misses-deadline-when-its-connections-go-dead.md) was opened through the router's HTTP client, which gave it the connection that the fetch had left idle.

**Fix.** A session never takes a connection that has been used or pooled. It dials through a copy of the client's transport that has no pool. Closing each pooled connection that it was offered [could go on for ever](router-redials-for-ever-after-a-blip.md).

**Test.** `TestAFollowerTakesNoPooledConnectionForANewOne` in `feed`.

**Cost.** An embedder that wraps its transport must turn off keep-alives itself.
