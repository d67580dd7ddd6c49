# A member leaked a little for each request for the members' addresses

**Found by** a heap profile of a leader with 3,000 servers. After seven minutes it had 300,000 objects, of 24 MB, that only grew.

**Cause.** Every node keeps a request waiting at a member, for 10 s at a time, to hear of a change of members. Those shared a lookout by `singleflight.DoChan`, which keeps a
channel for each caller until the call ends. A lookout ends only when the members change. At that rate the fleet's members lose about 5 GB a day between them.

**Fix.** Requests share the lookout's one channel.

**Test.** `TestAMemberKeepsNothingOfRequestsThatHaveEnded`.

**Cost.** None.
