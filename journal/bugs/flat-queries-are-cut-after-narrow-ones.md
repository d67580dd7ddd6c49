# After narrow queries, wide ones are cut into single segments and keep timing out

Found by an independent, model-run check of clients' requests, with no fault. The release a98e576 has it too. Three servers had 40 segments each, and took 60 ms for a
request of any size. A table had queries of 2 ms, and then the slower kind for one segment a server. Asked for all segments, that kind was cut into
120 requests, and missed its timeout of 500 ms from then on.

**Cause.** The new kind inherited the cheap one's cost, and put most of the difference down to segments. Requests of one segment cannot tell the two terms apart.
The pieces had one segment too, and so has a probe, so no request could correct it.

**Tried and undone.** If a kind had lately had only single segments, of over 10 ms each, a cut into such pieces came with a probe of four segments. If that took as long as
one, the kind's cost started afresh. The tester's query then took 11 requests, not 120, and 1 of 15 was refused, not all. It did nothing for shares of under 16 segments.
Four thousand seeded troubles showed no harm. A second tester then found four ways in which it refused queries that had been answered, on an idle cluster:

- If the four segments were small, a right cost was thrown away, and up to all queries were refused.
- The probe took a worker, so a query whose timeout was 20% above its time ran out.
- With one worker, pieces queued behind the probe and got 429.
- An engine that rejected the larger request had every query refused.

Those need less than the bug does, so the probe is gone. [Two attempts at an earlier bug](flat-queries-are-cut-until-servers-refuse.md) failed in like ways.

**Considered, and not built.** To forget a kind's cost when a cut query times out. After one pause, a query that meets a short timeout only when cut would run whole, never be answered, and teach nothing.

**Fix.** A kind whose first request takes four times its inherited cost starts afresh, so nothing is cut on the word of another kind. [Cutting in vain](../cutting-in-vain.md) has the rest.

**Test.** `TestAKindFirstSeenOnSingleSegmentsIsNotCutInVainForEver` in `scatter`.
