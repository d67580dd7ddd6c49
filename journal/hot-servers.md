# Hot servers in an idle fleet

## The problem

In [the run of the whole target](where-the-time-goes.md), the slowest 1% of queries waited 400 to 480 ms in a server's queue, and every refusal was for a full server.

We guessed that the heat had drifted away from the copies. It had not: in the 35 s with no store, nothing was refused. The refusals began once writers' changes committed again, and came whenever changes were slow.

## The cause

A writer lists a new segment on three servers, while its neighbours in a hot partition have twenty. Every query of that partition then needs one of the three, until the balancer has copied the segment.

1. **The copies were undone.** They shared a change with 100 other steps. If a writer edits one segment meanwhile, the store refuses the change, and the balancer drops all its steps for that table. The members logged 3,253 such refusals. The simulator had dropped only the one step, which hid this.
2. **They waited** behind a second's worth of other copies in the balancer, and behind the writers at the leader's door.
