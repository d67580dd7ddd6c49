# Two balancers now and then copied too much

**Found by** a run of the whole suite. a98e576 has it too. **A rarer part is open.**

**How it showed.** In simulation, two balancers fill an empty server while a partition is hot. In 5 of 1,497 runs they copied 355 to 649 replicas, where the test allows 330. In two of those they went on, with 510 more.
Under a lighter load it showed once in 1,497. With a98e576 the first case failed 3 times in 767. One balancer never failed, in 2,994 runs. No copy was lost.

**Causes.** We expected the two to disagree. A trace of each round showed two mistakes that need no rival, which only supplied the unlucky placement.

- A copy's size was taken to be its stretch's mean size times its segments. The segments that the server lacked were larger. So a copy that was 97% of the budget as planned
  was 102% once listed. It was given back, and made again every second.
- Levelling ran in the round in which a hot copy was ordered. The server's weight already included the copy, but its extra replicas did not, so it looked too full and 57 moves off it were chosen.

**Fix.** A stretch now counts each server's bytes, so a copy's size is exact. A round's steps count towards a server's extra replicas as they do towards its weight.

| Two balancers, with 320 hot segments | Bad runs |
| --- | --- |
| Before | 2 of 600, half of which had 16 hot segments |
| With the second fix alone | At least 4; the runs were not counted |
| With both | 2 of 4,159, neither of which copied too much |

**Still open.** In those two runs the new server ended with 1.34 and 1.36 times the bytes of the emptiest, where the test allows 1.33. Its excess was about the whole budget for extra replicas. They were not traced.

**Tests.** `TestACopyThatFitsTheBudgetOnlyByMeanSizesIsNotMade`. `TestFillingAServerCopiesLittleMoreThanItsShareAndThenStops` still takes one bad run of three for this bug, and fails on two. The second cause has no test of its own.

**Cost.** Eight bytes for each server of each warm stretch.
