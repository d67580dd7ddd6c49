# Data servers never took a stand-in for their first links

**Found by** an independent, model-run test of [stand-ins](nodes-never-dial-members-that-were-added.md).

**How it showed.** A store grew from three members to seven, and the first three were cut off from the rest. Routers moved to the four, but data servers did not. So all were marked down, and every query was refused while the cut lasted.

**Cause.** A server made its following client only after its first dial had succeeded. That client did not know the first links, so it could not close them. A member in no quorum goes on echoing, so they never timed out.
The earlier test killed the members, which closes the links anyway.

**Fix.** A server dials every link with the following client. That client still asks nothing until a link is up, so servers that start during an outage add no requests.

**Test.** `TestAHoldersFirstLinkGivesWayToAStandIn`.

**Cost.** None. [The stand-in still comes late](stand-in-comes-after-the-deadline.md).
