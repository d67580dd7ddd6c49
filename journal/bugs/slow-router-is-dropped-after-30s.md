# Writers stopped waiting for a slow router after 30 s

**Found by** an independent, model-run test of the feed. No release has it.

**How it showed.** One change took 60 s to cross a router's link, from a member other than the leader. It was acknowledged at 31 s, and the router refused queries until it had the change.

**Cause.** [An earlier fix](reconnecting-router-holds-up-every-writer.md) ignored a report of receiving in a session that opened after 30 s with no new version. But the report is about all of a router's sessions,
and a slow router keeps reconnecting to the other members while one session carries the change.

**Fix.** That rule is removed. A report of receiving is progress in any session.

**Test.** `TestWritersWaitForAFollowerThatReceivesFromOneMemberAndKeepsReconnectingToTheLeader` in `hub`, with two members on a simulated clock.

**Cost.** A router that loses a part of a change with each session holds writers without limit again. To tell it from a slow one, a router would have to report how long one frame has been arriving.
