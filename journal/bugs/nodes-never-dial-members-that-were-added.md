# Routers and servers never dialled members that were only added

**Found by** an independent, model-run test, as a lead from reading.

**How it showed.** A store grew from three members to seven, and lost the first three. The other four had a quorum, and no running router reached it.

**Cause.** A node has one connection for each URL that it was given, and moved one only when its member had left the store. A dead member has not left.

**Fix.** Once the store has members that succeed none of the given ones, a node asks each given member every second whether it serves. While one is dead, silent or in no quorum,
an added member that serves stands in for it. The connections of a URL are closed when its member changes, since the feed takes a session and its aside to be with the same one.

**Tests.** `TestAnAddedMemberStandsInForOneThatDoesNotServe`, and `TestRoutersAndServersOutliveTheMembersThatTheyWereStartedWith` in `test/member`.

**Weighed, and not built.** Moving on when a dial fails needs no probes. But a member in no quorum takes dials. And nothing would move a link back: a data server
dials no hint that names a given URL, so it would never reach that member once it returned and led.

**Cost.** In a store that has grown, each node makes one small request a second of each given member, until it is restarted with all of them in `--stores`.
A node that is started with only some of the members still uses only those, since it cannot tell whether it reaches the others by another name.
