# After narrow queries, wide ones were cut into single segments and kept timing out

Found by an independent, model-run check of clients' requests, with no fault. The release a98e576 has it too. Three servers had 40 segments each, and took 60 ms for a
request of any size. A table had queries of 2 ms, and then the slower kind for one segment a server. Asked for all segments, that kind was cut into
120 requests, and missed its timeout of 500 ms from then on.

**Cause.** The new kind inherited the cheap one's cost, and put most of the difference down to segments. Requests of one segment cannot tell the two terms apart.
The pieces had one segment too, and so has a probe, so no request could correct it.

**Fix.** If a kind has lately had only single segments, of over 10 ms each, a cut into such pieces comes with a probe of four segments. If that takes as long as
one is expected to, within a factor of 1.5, the kind's cost starts afresh from it. This keeps no new belief that a trouble could leave behind, as the failed attempts at
[an earlier bug](flat-queries-are-cut-until-servers-refuse.md) did.

| | Before | After |
| --- | --- | --- |
| Real processes: requests a query, and refusals in the first 15 | 120, and 15 | 11, and 1, on each of six tables |
| Seeded troubles, seeds 0 to 1,999: stories failed, and the worst p99 over the usual | 0, and 1.98 | 0, and 1.98 |
| Seeds 2,000 to 3,999 | 0, and 1.96 | 0, and 1.96 |

The seeded figures from before are the earlier bug's.

**Test.** `TestAKindFirstSeenOnSingleSegmentsIsNotCutInVainForEver` in `scatter`. `TestCostlySegmentsStayCutApartAndAreSeldomProbed` bounds the cost.

**Limits.** The query that carries the probe is still cut, and may time out, as may others that begin before the probe ends. Shares of under 16 segments get no such probe, and can stay cut: `TestSharesTooSmallForAWideProbeAreNotCutInVainForEver` is expected to fail.
Shares of 100 have larger pieces, and the probe of one segment corrects their cost within nine queries, as the test allows.

**Cost.** A kind that is rightly cut into single segments now and then repeats four of them: under 5% more work in the test. Where the query ends before the probe, each query repeats it.

**Considered, and not built.** To forget a kind's cost when a cut query times out. After one pause, a query that meets a short timeout only when cut would run whole, never be answered, and teach nothing.
