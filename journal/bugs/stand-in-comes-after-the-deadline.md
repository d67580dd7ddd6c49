# An added member stands in only after the deadline for a change

**Open.** `TestAnAddedMemberStandsInWithinTheDeadlineForAChange` is expected to fail. It shows the delay, not the answers that follow from it.

**Found by** an independent, model-run test of [stand-ins](nodes-never-dial-members-that-were-added.md).

**How it shows.** A store grew from three members to seven under running nodes, and the first three fell silent. Routers gave complete answers, not marked stale, that lacked changes
acknowledged up to 4.1 s before. If one of the three led, healthy servers were marked down for 1 to 2 s. Nodes that were given all seven URLs had neither fault.

**Cause.** A stand-in comes after a pause of up to 1 s, a probe that waits its whole 2 s, and then a probe of the added members. A member that is cut off from its quorum also goes on answering the probe for 2 to 4 s.

**Why it is open.** Shorter probes would not help in that last case, and would close sound links to a busy member. A fix needs a standing connection to every member, in both the feed and the data servers' links.
Stand-ins stay, since without them such a node never reaches the quorum.
