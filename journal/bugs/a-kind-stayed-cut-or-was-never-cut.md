# A kind of query stayed cut, or was never cut

**Found by** model-run tests.

**How it showed.** A kind that had taken 60 ms a segment stayed cut into single segments once it took that long at any size. And a kind that turned costly kept timing out, if its timeout was under five segments long.

**Cause.** In both, the router never saw the pair of requests that would have told it. A probe is no smaller than a piece of one segment. And a probe that is sent once a request is very late is answered after so short a timeout.

**Fix.** Where slow pieces take several rounds, the first is of double the size. A timeout has the next query begin with a probe, and is judged by twice that probe's time.

**What failed on the way.**

| Attempt | Outcome |
| --- | --- |
| The double piece alone | A kind that is costly and cheap by turns now timed out when costly. So a cost that was seen is kept for a minute, for queries whose timeout it would threaten. |
| Keeping that cost whatever follows | Two of 2,000 stories had not recovered 2 s after their trouble. It is now dropped once whole requests are quick. |
| Doubling wherever 32 segments would be slow | Beside quick servers it misled: three of 200 stories missed queries. It needs eight slow requests in a row. |
| Rounding up the rounds that held pieces need, to meet a short timeout | It sent more at once in an overload. The mean p99 of 200 stories went from 185 to 216 ms. Now only the last round is counted whole. |

**Cost.** Before the last two rows, with 20 ms a segment and much noise, the median rose from 110 to 129 ms, the p99 fell from 1,885 to 1,732, and misses from 20 to 11. With 5 ms a segment, the p99 rose from 234 to 259 ms. Each is one simulated run.

**Tests.** `TestQueriesAreNoLongerCutOnceTheirSegmentsCostNothing` and `TestAKindThatTurnsCostlyIsCutThoughItsTimeoutIsFourSegmentsLong`. A timeout of under 150 ms, or under two segments' time, still teaches nothing.
