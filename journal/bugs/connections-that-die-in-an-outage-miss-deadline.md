# A router whose dials died in an outage answered without a due change

**Found by** an independent, model-run test of the feed. The last release has it too.

**How it shows.** A proxy accepted a router's connections through an outage of 2.5 s, passed nothing, and had forgotten them when it worked again.
The router gave complete, unmarked answers without a change for up to 2.2 s after its acknowledgement, at a round trip of 100 ms.

**Cause.** A router finds a healed cut within 1.2 s because the kernel sends a lost SYN again. A dial that has connected and then dies is waited on for 2 s, and all members' dials begin together.
[Second sessions](router-misses-deadline-when-its-connections-go-dead.md) are tried only beside a session that is up. The router counts as cut off, so writers do not wait for it.

**Fix.** While a dial is unanswered, another begins each second, and the first that answers is kept. So the silence that a router takes for a cut is always that of a recent connection, as with a lost SYN.

**Weighed, and not built.**

- A shorter wait for the reply is one line, but a link with a longer round trip could then never open a session.
- Holding queries while a dial is unanswered would stop every router whose store has stalled behind a listening socket.
- Marking answers stale from 2 s would not put the change in them, and would change what `stale` means to every client.

**Tests.** `TestAFollowerWhoseDialDiesInAnOutageOffersNoViewThatLacksADueChange` in `feed`, and `TestAFollowerWhoseDialsGetNoAnswerBeginsTwoEachSecond`, which times the dials on a simulated clock.

**Cost.** A router dials each member of a stalled store once a second, twice as often as before. It has at most three dials under way to one member, and closes the rest when one gets through.
