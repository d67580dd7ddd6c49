# Running servers never dialled a member that had come back

**Found by** an independent, model-run test of the operator's tools, in two forms. Both came with the following of moved members, so a98e576 has neither.

**How it showed.** A member was swapped out for repair, and later added back at its address. Once it led, every server was marked down and every query refused, with all nodes running.
The same followed a restore with a98e576, after servers had taken an added member as a stand-in.

**Cause.** The link for a given URL goes to that member's successor, or to a stand-in, and a server ignores hints of URLs that it was given.
In the first form the successor was forgotten, but the open link to it was not closed. In the second, the stand-in gave way only once the member answered a request that a98e576 lacks.

**Fix.** A route ends, with its connections, whenever the member that it leads to changes. A member that answers that request with 404 is asked for a read, and keeps its place if it gives one.

**Tried first.** Taking any 404 for such a member. A second tester started routers at dead members' addresses, and servers left their stand-ins for those.

**Test.** The last four steps of `TestAnAddedMemberStandsInForOneThatDoesNotServe`. The testers' three scripts pass.

**Cost.** None measured.

**What is left.** A successor is not dropped when the store goes back to a98e576 at its first addresses, since that release names no members. Servers go back too, which restarts them.
