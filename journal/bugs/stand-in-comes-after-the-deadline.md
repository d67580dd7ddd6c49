# An added member stood in only after the deadline for a change

**Found by** an independent, model-run test of [stand-ins](nodes-never-dial-members-that-were-added.md).

**How it shows.** A store grew from three members to seven under running nodes, and the first three fell silent. Routers gave complete answers, not marked stale, that lacked changes
acknowledged up to 4.1 s before. If one of the three led, healthy servers were marked down for 1 to 2 s. Nodes that were given all seven URLs had neither fault.

**Cause.** A stand-in comes after a pause of up to 1 s, a probe that waits its whole 2 s, and then a probe of the added members. A member that is cut off from its quorum also goes on answering the probe for 2 to 4 s.

**Fix.** The feed keeps a session with each member that was added and succeeds no given one, from when the router hears of it. No timer is involved: the router is in contact with the quorum as it would be with all seven URLs.
Shorter probes would not have helped beside a member that is cut off, and would close sound links to a busy one.

**Test.** `TestAFollowerOfAStoreThatHasGrownOffersNoViewThatLacksADueChange` in `feed`.

**Cost.** One more session for each added member, as after a restart with all of them. While a stand-in is in place, a router has two sessions with that member.

## Open: data servers

A data server still waits for a stand-in, so it can be marked down for a second or two. Answers then name what is missing.
Its second link to a member ends its first, so it cannot simply have both. `TestAnAddedMemberStandsInBeforeADataServerIsMarkedDown` is expected to fail.
A lasting link to each added member, as the feed has, was not built. If a given URL is a proxy or another name for an added member, the two links would end each other for ever. A member would first have to name itself on a link.
