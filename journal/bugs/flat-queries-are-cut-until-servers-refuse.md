# Queries were cut until servers with room refused them

Found by the project's own earlier runs, and reproduced by an independent, model-run test of refusals and shared runs. Three servers took 60 ms for a
request of any size, and a fourth 2 ms for its one segment. At a third of capacity, 6 to 17% got 429.

**Cause.** The quick server's small request made segments look costly. The plain means that should have vetoed the cut cap the fixed cost at 10 ms,
and each piece that took 60 ms raised their bound on a segment, so cutting fed itself.

**Fix.** The misleading sample is left out. Where a query's largest share is expected to take over 10 ms, or nothing is known yet, the router learns nothing from a share of one segment
or of a quarter of the largest. The fixed cost then comes from probes, which go to a server with a large share. Unlike the attempts below, this keeps no belief that a trouble could leave behind.

| | Before | After |
| --- | --- | --- |
| Real processes: requests a query, and 429s in 660 queries | 9.2, and 81 | 4.2, and none |
| The test's 500 queries, with shares of 8, 8, 8 and 1 | 2,515 requests | 2,056 |
| With shares of 6, 6, 6 and 1, which are too small to probe | 9,470 | 2,000 |
| Seeded troubles, seeds 0 to 1,999: stories failed, and the worst p99 over the usual | 0, and 1.98 | 0, and 1.98 |
| Seeds 2,000 to 3,999 | 0, and 1.96 | 0, and 1.96 |

A first form left the sample out only once the fixed cost was believed to be over 10 ms. It took about 36 queries to get there, and 2,352 requests.

**Test.** `TestRequestsThatTakeAsLongAtAnySizeAreNotCutForOneQuickServer` in `scatter`.

**Limit.** Small queries of the same kind that go only to a quick server are still learnt from, and could mislead in the same way. That was not tried.

**Cost.** One more pass over a plan's assignments. Shares of under 8 segments are no longer cut on the word of a small share beside them, even where that would have helped; even shares of that size never were.

**What was tried first.** Each kind kept uncapped means of its small and its large requests, moving by a twentieth a request. Their slope bounded a segment's
cost, and their intercept a request's. That ended the useless cutting. But the means also kept the times of any trouble, and unlike the other plain means
they did not defer to all tables' requests. So after a hang or a false report, queries that were worth cutting ran whole.
`TestEverySeededTroubleIsOverWithinTwoSecondsOfItsEnd` in `experiments/choice` allows twice the usual p99 in each of 2,000 stories:

| The line between the means | Stories failed | Worst p99 over the usual |
| --- | --- | --- |
| As first made | 414 | 6.66 |
| Used only for a fixed cost over 10 ms, and forgotten when a large request takes less | 6 | 3.70 |
| Also forgotten when the kind is unused for a second | 4 | 3.32 |
| Instead, also forgotten when no request has borne it out for a second | 3 | 2.04 |
| None | 1 | 2.08 |
| None, and a [long wait rests a server](short-timeouts-send-others-to-cold-tier.md) | 0 | 1.98 |

The fourth is the one to take up. It passes this bug's test, and in its three failed stories the line vetoed nothing from half a second before queries
were judged. Why those stories still recover slowly was not found.

**A second attempt kept no mean.** A kind was taken to be flat once three small requests had each taken over 10 ms, and within a fifth of the time of its large ones.
The first large request with another time ended that belief. This bug's test fell from 2,515 requests to 2,070, where 2,000 would do.

| The belief | Stories failed | Worst p99 over the usual |
| --- | --- | --- |
| As described | 2 | 2.93 |
| Also dropped when the kind is unused for a second | 2 | 2.93 |
| Also with a reported run time capped at the time that the router waited | 0 | 1.88 |
| The same, on seeds 2,000 to 3,999 | 2 | 2.27 |
| None, on those seeds | 0 | 1.96 |

So its pass on the usual seeds may be chance, and it was left out. Both of the last failures (3019 and 3435) include odd costs. The cap also broke one of `scatter`'s scenario files,
which was not looked into. Judge any further attempt on fresh seeds too.
