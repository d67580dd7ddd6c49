# Cutting in vain

## The problem

Three symptoms were open: wide queries that kept timing out, 429s from sound servers while heat moved, and one simulated query in 120,000 that made 81 requests and timed out.

We had the routers log each refused query's requests and learnt cost, in two of [the runs under moving heat](runs-after-the-fixes.md). Of 93 refusals outside the operator's large tables,
30 had a cost of over 20 ms a segment, and 30 more of over 1 ms. The truth is 5 µs. A typical one was 0.1 ms a request and 71 ms a segment, for a query of 23 segments that made 50 requests.
Those fit the lab's crowds, which take a stub 67 ms at any size and an engine no time. So the first two symptoms share a cause, and the heat is not it.
The host's load was about 200, which may explain the other third.

[The plain means](unlike-servers.md) stop such a cost only where a request takes under 10 ms. Above that, single segments may really be worth cutting apart, and pieces of one size confirm whatever is believed.

The long query had another cause. It took a second at any size, and one of its 38 requests had run for four times as long as the probe. That one was cut into pieces of a second each, with under 1.4 s left.
The other replies had already shown that size did not matter.

## The rules

These are as first built. [A second look](#a-second-look) removed the double, and bounded verdicts by the timeout.

- **A pair.** A small and a large request of one query on one server show what segments cost, whatever that server's speed. If they take about as long, the kind gets a *verdict*: up to 32 segments stay together, for 32 queries.
  The small request is the probe. Where pieces are too small for that and must wait anyway, two go as one, a *double*. Unlike [the larger probe that was undone](bugs/flat-queries-are-cut-after-narrow-ones.md), it takes no further worker.
- **The first pieces.** A piece that takes about as long as whole requests did gives a verdict too.
- **A new kind** whose first request takes four times its inherited cost starts afresh.
- **A running request** is not cut if another of half its size took about as long as the probe.

We looked for a mechanism to remove, and found none. These are four more.

## What each gains

`TestNoTroubleLeavesQueriesCutInVainUntilServersAreFull` gives every other query 60 ms more a request, and judges 200 stories from 2 s after their troubles.
The rules were shaped on stories 0 to 199. These are 1,000 to 1,199, before the last safeguards below:

| Alone | Stories with a miss | Queries missed | Mean p99, ms |
| --- | --- | --- | --- |
| None | 3 | 8 | 298 |
| A new kind starts afresh | 3 | 5 | 280 |
| The first pieces | 2 | 19 | 206 |
| Pairs with a probe | 4 | 8 | 302 |
| Pairs with a probe or a double | 4 | 23 | 298 |
| All | 0 | 0 | 172 |

Only the first pieces gain much alone. The double and the fresh start are kept for cases that these stories lack, and that tests in `scatter` show.
A kind whose segments cease to cost anything had 100 of 100 queries slowed, and now has at most 5. A wide query after narrow ones took 240 ms for ever, and now takes 60 from the first.

The rule for a running request takes its test from 13 s to 4.5. `mixed` on `spread` missed one query in four runs of 120,000, and now none in eight. With ten times the share of long queries (`mixed,long-share=0.005`), six runs missed 5, 7, 3, 1, 18 and 32 without it, and 8, 0, 1, 0, 51 and 1 with it. Those were not traced.

## Recovery

As with [every earlier attempt](bugs/flat-queries-are-cut-until-servers-refuse.md), the hard part was to forget. In a trouble all requests may take as long, and afterwards large queries run whole.
The seeded troubles allow twice the usual p99 in each of 2,000 stories.

| A verdict | Stories failed |
| --- | --- |
| Lasts until a pair contradicts it; the first pieces turn the cost itself | 22 of about 600 |
| Lasts while the kind is about as slow | 1 of 400 |
| Ends after 4, or 8, quick requests in a row. Quick servers then end it, and the mean p99 rose from 166 to 205, or 191 | None of 300 |
| Covers 32 segments and 32 queries | 1; 3 with the count of pieces rounded up |
| And is void once 32 segments take under 10 ms, or if the small request took twice as long | At least 1 |
| And a request that is four times too quick makes a probe due | 2 |
| Five variations of those two, such as 16 segments | At least 1 each |
| And that request also caps the fixed cost | 2; 1 if all tables must agree |
| The same, only under a verdict. It also halved a right fixed cost, which failed a test of `scatter`. Real seeds 55001 to 55010 had this | None |
| And only if the request took less than the fixed cost | At least 1 |
| **And only if it took less than that, or than 10 ms** | None; the worst was 1.91 |

The last row was chosen from about twenty variants because it passed, so it was run on new stories. **Of 2,000 to 3,999 one failed, at 2.10**, where the earlier rule is recorded with none.
So recovery is probably a little worse. On new stories of the slow kind (2,000 to 2,199), **2 had a miss where 3 had**, though the mean p99 fell from 286 to 193 ms.

## A piece behind another

Drills of silent servers had timeouts for segments with a sound replica. Held pieces are offered to other replicas, and once one of a server's found no room, its others were skipped.
So a piece with no sound replica held up those that had one. Each piece of a resting server is now tried. In its test 436 segments were missing, and now the right 80 are. Those drills were not run again.

## Real processes

`tidemark lab bench --segments 4000 --rate 100 --changes 20 --drill stalls --seed SEED`, five or six at once, with about 4,800 queries each. The host's load was 260 to over 500.

| Seeds | Without the four rules | With them |
| --- | --- | --- |
| 41001 to 41003, an early form | Two runs had a 429 that no fault explains; p99 267 to 314 ms | None; 204 to 253 ms |
| 52001 to 52010, before the last safeguards | Of five, none had a 429, and two had stale answers that were not traced; 202 to 300 ms | None in ten; 174 to 278 ms |
| 55001 to 55010, with the safeguards | Not run | **Three of ten had one or two such 429s**, and none a timeout; 181 to 356 ms |
| 56001 to 56010, the final build, at a higher priority than the host's other work | Not run | None in ten; 121 to 169 ms |

In the last row the load was sent 3 ms late at p99, and in the others 21 to 69. So the target is met where the nodes get their CPU, though the earlier build was not tried so. It is missed where they do not.
Those 429s were not traced. They came in the first 14 s, when many kinds still have no verdict, and the safeguards may have given back some of the gain.
The random run under moving heat, on seed 31001, had 1,502 and 174 violations before and 160 after, at loads of 90 to 300. That says little. Seed 15015 had 991 and 7 before, and afterwards ended early on a restore that failed. Seeds 15014 and 11015 had 50 and 1,880 before, and were not run again.

Calm traffic, at `--scale 0.02 --routers 3 --rate 1000` on `reference`, with both builds at once in each of three runs. The builds differ by other changes too.

| | Before | After |
| --- | --- | --- |
| p99, ms | 65, 84, 43 | 61, 71, 35 |
| The routers' cores | 0.42, 0.43, 0.43 | 0.43, 0.45, 0.44 |

## A second look

An independent, model-run test switched each rule on and off in one build, on stories that nobody had seen.

| Stories 10,000 to 10,399 of the slow kind | With a miss | Mean of the finite p99s, ms (± 4 to 7) |
| --- | --- | --- |
| No rule | 5 | 251 |
| Alone: a new kind starts afresh | 3 | 231 |
| Alone: the first pieces | 3 | 207 |
| Alone: pairs with a probe; with a double too | 3; 1 | 228; 211 |
| All but the pairs | 3 | 195 |
| All but the double | 4 | 190 |
| All | 2 | 189 |

**Recovery is no worse.** Of the seeded troubles 10,000 to 11,999, three failed with all the rules and three with none, at a mean of 1.06 times the usual p99.
So 2,000 stories with no failure are luck, and to choose a variant by them shows nothing. Any change to the router or a server's queue draws again.

**The double is removed.** Beside the other rules it gained nothing on those stories, and it caused timeouts. Its test had allowed one, in the only case that it tried.
Below, one server has every segment, and a costly segment takes 60 ms unless stated. Cells are timeouts.

| Case | No rule | All | Now |
| --- | --- | --- | --- |
| Ten cheap queries, then 100 costly ones of 12 segments, in 300 ms | 0 | 31 | 0 |
| The same with 30 segments | 0 | 100 | 0 |
| The same with 100 segments of 300 ms, in 5 s | 2 | 100 | 1 |
| Every fifth of 200 is cheap; 12 segments in 300 ms | 0 | 156 | 0 |
| Of 100 segments the first and the last 50 are costly; 200 queries in 300 ms | 0 | 200 | 1 |
| A kind that was never costly has 100 queries of 30 segments of 300 ms, in 5 s | 99 | 99 | 0 |

To bound verdicts by the timeout did not save the double: it mended only the first and fourth rows. The price of its removal is that a kind whose segments cease to cost anything stays cut, as before.
The real runs above had the double, and were not repeated.

- **A verdict allows for being wrong** (the fifth row). It keeps together only as many segments as would take half the timeout if each cost what the small request did. With a long timeout, such skewed queries are still 30 to 70% slower than with no rule.
- **A probe's cut corrects the plain means** (the last row, an older bug). They hear only of requests that end, so they kept whole for ever a request that always timed out.
  It does so only if the whole would miss the timeout. Without that condition story 899 failed, so this form too was chosen by the test's own stories.
- **A hung server took too much of a flood** (stories 1937 and 11465, with or without the rules). It queued up to 2,048 requests, which were over 2 s of work once it woke.
  They are now refused once they are twice `--max-wait` of work, which took those stories from 49 and 67 times the usual p99 to 0.9 and 1.1.
- **Open:** a fixed cost that was learnt in a trouble can outlast it on a quiet table, whose next large query then runs whole. Story 899 showed it, at 2.3 times the usual p99.
  The final rules pass stories 0 to 1,999. Of 20,000 to 21,999, two fail and were not traced: 20783 (a flood, a hang and errors) at 60 times the usual p99, and 21142 at 2.1. Neither misses a query.

### A last look at the timeout

A kind that turned costly was never cut if its timeout was about five times what a segment takes. We had blamed the rule that a request must run four times as long as its probe.
But a sweep showed the fault up to nearly nine times. Looks at a late request grow ever rarer, and the first after that moment often fell past the timeout.

Cells are timeouts in 100 simulated queries of 12 segments, which have just come to take 60 ms each.

| Timeout, ms | 250 | 300 | 400 | 500 | 550 | Worst of the seeded troubles 0 to 1,999; twice the usual p99 is allowed |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 100 | 100 | 100 | 100 | 0 | 1.88 |
| Wake the query at that moment | 100 | 1 | 1 | 0 | 0 | **2.15**, in story 123 |
| **Look once more at the timeout, only to learn** | Not run | At most 1 | At most 1 | At most 1 | At most 1 | Passed |

The wake cuts more requests while they run, in any trouble. Its one failed story may be luck, as above, and was not traced. The last look changes nothing for a query that is answered in time, so it was chosen.

**Open:** a timeout that ends before the request has run four times as long as its probe, or before a probe sent after 150 ms has ended and been outlasted. To cut on less evidence could multiply the work of servers that are only overloaded.

A second model then measured what the last look costs. Its simulated server takes 60 ms for a request of any size, and stalls some requests at random for 2 s.
Each row is ten seeds of 100 queries of 12 segments. Arrows lead from the figure without the last look to the one with it.

| Timeout, ms | Requests that stall | Timeouts in 1,000 queries | Requests a query, 3,000 queries after the last stall |
| --- | --- | --- | --- |
| 300 | 2% | 18 → 50 | 1.06 → 4.34 |
| 300 | 20% | 185 → 771 | 1.06 → 10.91 |
| 500 | 2% | 73 → 90 | 7.63 → 8.72 |
| 500 | 20% | 806 → 870 | 12 → 12 |
| 1,000 | 20% | 357 → 357 | 1.06 → 1.06 |
| Each of these | All | 1,000 → 1,000 | 1.06 → 1.06 |

A server that is slow for every request causes no cut, since its probe is slow too. But one stalled request looks like a costly one, and a kind whose whole request then seems unable to meet its timeout stays cut.
That fault was there before, and the last look extends it to shorter timeouts. We kept the look, since without it a kind that has turned costly gets no answer at all.
**Open**, and not tried: to send such a kind's whole request now and then, beside its pieces and only to be timed.

### The restore that failed

Seed 15015 was run again, and both of its restores worked. No node panicked. It had one 429 that no fault explains. The failed run's logs are gone, so its cause is inferred.
The schedule kills router 1 during each restore, and a trail there is 9 MB. A router that dies while it sends one leaves it cut short, and the restore is then [refused on purpose](bugs/restore-cannot-roll-forward-past-an-unreadable-trail.md), with advice to try again.
The lab now does so, once, and only if the router that the refusal names was killed or paused during that try. Any other such refusal fails the run, so the inference is checked each time.

## A third look

Two more rules were built, for a kind whose segments cease to cost anything, and for one that turns costly under a short timeout. Each passed its strict test and the rest of `scatter`. **Neither was kept.**

- **Bundles.** A double is tried only if the whole share, at its believed cost, fits in half the timeout. If it takes as long as one segment, pieces double in size with each query until one takes longer. The cost learns nothing from those that take as long, so a query with a short timeout is still cut.
- **A run of timeouts.** A kind is taken for costly after five timeouts in a row, in each of which a probe overtook a request. One stalled request then misleads nothing.

The seeded troubles hardly reach these rules. With a first form of them and without, the same four of stories 70,000 to 71,999 failed, at up to 2.58 times the usual p99, and 200 of the slow kind had a mean p99 of 195 ms.
So each row below is 21 seeds of 200 simulated queries, on two servers with 8, 12 or 40 segments each. A costly segment takes 60 ms.

| Case | Timeout | Without | With both |
| --- | --- | --- | --- |
| Nine queries in ten take as long at any size | 5 s | Mean 300 ms, worst 600 | Mean 166, worst 1,021 |
| A third of the segments are free | 500 ms | 398 timeouts | **598**; 596 if no double is learnt from |
| One segment of each server is free | 500 ms | 378 timeouts | 392 |
| 2% or 20% of requests stall | 300 ms | 146 and 1,486 timeouts | The same |
| The kind turns costly | 300 ms | All time out | **All time out** |

So there were more timeouts where segments are unlike, probably from the bundles. The run of timeouts mended its test's one server, but not two, with either of two measures of being overtaken. Neither result was traced.
