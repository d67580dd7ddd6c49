# A named version ended early, and a growing segment was not refused

**Found by** [an independent record](../independent-record.md#alarms), which a model made on real processes. No answer was wrong.

## The renewal

**How it showed.** After 35 queries on a named version, its replicas were unloaded sooner than promised, and two later queries got `version_gone`.

**Cause.** Only a query started a renewal, and only if no other request was under way. The query did not wait, since its lease still served. If it was the last on its version, nobody asked again.

**Fix.** The follower owes a renewal for each version and table that it has served on a lease that was due. One task asks for those until the store grants or refuses them. The oldest version goes first, since its lease may serve the rest.

| Option, weighed but not built | Against |
| --- | --- |
| The query waits for its renewal | An outage would refuse queries that a lease still serves. |
| Renewals queue with the requests that queries wait for | Those queries would wait behind them. |
| The task's replies update the follower's record of leases | Two replies can cross, and the older would hide a new lease. |

**What remains.** A router that stops, or cannot reach the store until the lease has ended, renews nothing. The store cannot know of its last queries.
Our first reading took the record's own case of a cut for a failed request. But that cut outlasts the lease, and it ends the version after the fix too. `named_limits.py` now also has a cut that outlasts only the request.

**Cost.** A renewal is often asked for twice, and the store writes nothing for the second.

## The growing segment

**Cause.** The test went through the requests that were about to be sent. A segment with no usable replica is in none. And a query that is bound to be refused sends nothing, so one missing *sealed* segment hid every growing one too, which the record had not shown.

**Fix.** It goes through the plan: what is assigned, and what is missing.

## Tests

`TestAVersionLastsFromItsLastQueryThoughItsRenewalCannotBeMadeAtOnce` and `TestANamedVersionRefusesGrowingSegmentsWhateverElseIsMissing` have two cases each, in simulated time. All four fail without the fixes.

| `named_limits.py`, on real processes | Before | After |
| --- | --- | --- |
| Another request is under way | `version_gone` | Complete |
| A cut of 11 s, within a lease of 30 s | `version_gone` | Complete |
| A cut until the lease has ended | `version_gone` | `version_gone` |
| The growing segment's server is down | Partial | `growing` |

## The record's checks

The fixes' author changed three, and [a second reader tightened each](#a-second-reading).

| Check | It now excuses | Evidence |
| --- | --- | --- |
| A sound replica is asked | For a named version, a server that lost its disk or was retired since that version | 5 alarms became none. A new plant raises 199. |
| A laggard is not read | An engine that came back in the last second, if its replica is offline or has caught up within 2 s | That alarm did not recur, so the excuse is untried on a true case. A new plant raises 1,198. |
| A version lasts for its lease | A query whose router was under a fault, or whose store had no quorum, within 0.6 s of it | With the fix, the run with routers cut off had 19 alarms, down from 105, and none with this. The old plant raises 147. |

The last is a true loosening, for what remains above. The run with no fault went from 8 alarms to none by the fix alone.

## Runs after the fix

The script was not run whole, and no SQL run was repeated. Five runs of rows end with no alarm: those with no fault, two faults, three, lost disks, and routers cut off.
Two more ran at a load average of about 230, and each had a few `no_lease` refusals that a check does not allow: 6 with faults between members, and 3 with writers that compete.
So we ran the old and new builds side by side at that load, twice, for 75 s with no fault.

| | Old | New |
| --- | --- | --- |
| Leased replicas that were unloaded early | 55, 60 | 0, 0 |
| `no_lease` after 600 ms or more | 5, 9 | 27, 1 |
| Median wait for the store's refusal of a lease, in ms | 113, 153 | 227, 125 |

The first pair suggested that renewals slow other requests, and the second did not. We take those alarms for the load's doing. In the second pair both builds also had one alarm for a pick by age, which [a second reader traced](#a-second-reading).

## A second reading

A model that wrote none of this read both fixes, and found no fault. Each of the three checks excused more than the manual does.

| Check | It had excused | It now excuses only |
| --- | --- | --- |
| A version lasts for its lease | Any fault within 0.6 s of the query, however brief or mild | A router that stops, or a fault that is not over 2 s before the soonest that the lease can end. A link with a delay of 80 ms or less is no fault. |
| A sound replica is asked | Any lost disk since that version | A retirement, or a lost disk whose engine does not have the copy |
| A laggard is not read | An engine that was paused | One that restarted. A pause sets no replica back, so the store has time to see its lag. |

Four new records raise no alarm: one fault at a time, three, lost disks, and routers cut off. In them 100 more named queries under a fault are judged, and 307 stay excused. The three plants raise 70, 42 and 1,020 alarms.
The other two changes altered no verdict there, so they rest on reading. A query under a fault is still excused if no earlier one shows how long its lease had left.

**The pick by age** is the product's, by reading and a unit test. The record itself was not kept. A change that waits for its loads keeps its earlier picks when it is worked out again, in whatever tier.
If `age_tiers` changes meanwhile and makes the segment hot, it keeps its two cold servers and gets one hot one, which is what the alarm showed. No answer is wrong, and a balancer moves it. It now keeps them only if the tier cannot take every replica.
