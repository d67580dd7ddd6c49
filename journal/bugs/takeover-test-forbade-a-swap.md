# The test of a takeover forbade a swap of copies

**What happened.** On a loaded machine, `TestBalancersThatTakeOverKeepTheCopiesInUse` once saw the newest hot segment go from six servers to five.

**Cause.** The test was wrong. A rise gets short copies, so the newest few segments soon stand on most servers and fill the budget of 64.
Some seconds later the balancer gives up the least useful of them for a copy that is worth ten times as much, as it should.
A trace of runs that went on 3 s longer showed that swap in all 47. The test passed when it ended first, or when the segment had gained as many servers as it lost.
With the newest seven segments put on all ten servers by hand, its check failed 2 runs of 2.

**Fix.** Its balancers now have a budget that the hot partition cannot half fill, so no removal is right. It forbids the loss of any replica of that partition, where it counted one segment's servers.
It passed both runs from the forced start, and failed 2 of 2 with balancers that were made to step before they had any heat. The test of copies made by hand had the same assumption, and gets the same budget.

`TestBalancersThatTakeOverRemoveNoCopyUnderTheSameDemand` covers a takeover at the default budget, also when that is full, in simulated time.
