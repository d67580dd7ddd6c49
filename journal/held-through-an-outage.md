# Held through an outage

**Problem.** A router that is cut off answers with no lease. So one that was holding its queries for an acknowledged change began to answer without it, as fresh, once the store went out of reach.
[A drill](sick-routers.md#what-is-missed) showed 480 such answers. Scripts of the follower then showed three more ways: its members say that they have no quorum, only proofs have named the change, or the outage comes before the hold has begun.

| Option | Outcome |
| --- | --- |
| Any hold outlasts contact | Not built. Under a slow store every router holds, though it has every change. That store's death would then refuse every query. |
| Hold once a survey has named a version that the router lacks | Not built. A sound router lacks the newest version for some milliseconds, and one whose cut heals for a moment lacks many. Both would refuse through an outage for a change that never came due. |
| Answer, and mark it stale | Not enough. A change that came due while the router was connected must be in all its later answers. |
| **Hold if the change may have come due, and otherwise mark it stale** | Chosen. |

A change is due after 2 s of connection. A question names it up to 0.2 s and a round trip after its acknowledgement, and the last answer comes up to 0.2 s before a cut.
So answers that go on for 1.2 s after the naming catch every due change, for round trips up to 0.4 s (computed). Writers wait for a router whose round trip is over 1 s.
Between those, a change that came due just before the cut can be missing from answers. They are marked stale if a survey named it.

A proof names the head, which may only be committed. It counts unless a survey says less, since missing evidence is not good news.

**What it costs.** A survey overstates after most members have restarted. A slow router that is held for that reason now stays held if the store then goes down. It fails `/readyz`, unless its neighbours can do no better.
A router that is fetching a checkpoint takes on no debt, since its answers are stale already. Otherwise an outage just after a restore would stop every router.

## What a second tester found

The tester was a model, and had written none of this. The gap above does break promise 3. In scripts with proofs alone, a cut or a lost quorum 2 s after a change gave fresh answers without it
at each round trip from 0.8 to 1.6 s, in steps of 0.2 s. That writers wait is no help if the link slows after the acknowledgement.

| Option | Outcome |
| --- | --- |
| Count the 1.2 s from the question | Not built. A question that waited out a cut would make a debt at once, so a cut that heals for a moment would stop a sound router. |
| Count parts of the log as answers | Not built. A backlog that is already past a cut, or comes from a stranded member, would hold a router through the outage for a change that never came due. |
| **An answer counts as having come at most 0.3 s after its question, or after contact began** | Chosen. Every script from 0 to 1.6 s holds. Nothing changes under 0.3 s. |

**What it costs.** Where answers take 1.5 s, a router is in debt as soon as it is told of a version that it lacks. An outage at that moment keeps it held.

**With no proof or survey.** A router that gets only parts of the log takes on no debt, since it cannot tell that from a backlog past a cut. Once cut off, it gave fresh answers without a change that was due.
To hold it would stop routers through every outage that finds a backlog on their link. It is no longer connected, so it may answer, but now does so as stale:
`TestAFollowerThatIsHeldWithNoProofOrSurveyGivesNoFreshAnswerOnceCutOff`. The tester's first form of that test asked for a hold.
