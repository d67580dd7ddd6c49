# A router whose dials die in an outage answers without a due change

**Open. Found by** an independent, model-run test of the feed. The last release has it too.

**How it shows.** A proxy accepted a router's connections through an outage of 2.5 s, passed nothing, and had forgotten them when it worked again.
The router gave complete, unmarked answers without a change for up to 2.2 s after its acknowledgement, at a round trip of 100 ms.

**Cause.** A router finds a healed cut within 1.2 s because the kernel sends a lost SYN again. A dial that has connected and then dies is waited on for 2 s, and all members' dials begin together.
[Second sessions](router-misses-deadline-when-its-connections-go-dead.md) are tried only beside a session that is up. The router counts as cut off, so writers do not wait for it.

**What was weighed.** None of these was built.

- A shorter wait for the reply is one line, but a link with a longer round trip could then never open a session.
- Beginning another dial each second, and keeping the first that answers, would close it. It doubles the dials of every router to a store that has stalled, and needs a test of the stampede when that returns.
- Holding queries while a dial is unanswered would stop every router whose store has stalled behind a listening socket.

**Test.** `TestAFollowerWhoseDialDiesInAnOutageOffersNoViewThatLacksADueChange` in `feed`, which is expected to fail.
