# Servers that only the leader cannot hear are marked down

**Found by** an independent, model-run test of network faults. **It is open.**

**How it shows.** A server is cut from the leading member alone. It still reaches the other members, and routers still reach it. After 4 s it is marked down. Queries read other replicas, or are refused if there are none. No answer is wrong.

**Cause.** Only the sequencer counts heartbeats, and the other members pass none on.

**Weighed, and not built.** Members could relay heartbeats, but loads and confirmations need the same link, so the server would be up and could take no order.
The leader could give way, but the next one may be cut from other servers, and one server's bad link would then force an election. With five or more servers, a leader that hears none already marks none down.

**Test.** `TestAServerThatOnlyTheLeaderCannotHearStaysUp` is expected to fail. It is marked intermittent, since an election during the cut hides the bug.
