# Refusals that the routers brought on themselves

**Problem.** Three of five fault runs under moving heat had 429s that no fault explained, at 100 queries a second on servers that can each take 570 requests:

    tidemark lab bench --faults 40 --duration 100s --segments 4000 --rate 100 --changes 20 --seed 610 --heat drift,period=20s \
      --server-flags "--work reference,request=7ms,segment=5us --load-delay 40ms"

We suspected the deletions of 78b4e4a, such as the longer wait for a begun query. We did not bisect. Two of the seeds passed when run again
on a quiet machine; with two runs at once on 8 cores, half of all runs failed. Logging each refused query's requests showed the cause: **a query of 245 segments had made 438
requests**, of 7 ms each. The servers were truly full. The balancer and the heat played no part.

## Three causes

**A cost that confirms itself.** Four of the lab's twelve servers are sidecars, whose engine ignores `--work` and answers far sooner. A small request there and a
large one on a stub look as if segments cost much. Routers learnt 50 to 80 µs a request and 2 ms a segment, where the truth on a stub is 7 ms and 5 µs. They cut down to single
segments, each of which took as long as the whole, and no large request was left to show the error. A fleet with a cache on some servers would do the same.

Now nothing is cut on a cost that plain, slow means contradict (`choice/witness.go`). A segment costs at most the mean time over the mean segments.
A request costs at least 0.8 of the mean time for four segments or fewer. Each bound yields to that of all tables together, which recovers sooner after a trouble.

**A wait that passed for work.** A request that is 150 ms late gets a probe. If it was only queued or paused, the probe ran just after it began and ended just before it.
It was cut, and its whole kind was told that a segment costs 7 ms. So a long queue made a longer one. A request must now outlast its probe by 50 ms,
and only one on the probe's own server teaches the kind. To teach the kind nothing failed: scans of 8 segments then took 1.4 s for ever, since a cancelled request gives no time.

**A wait that nobody saw.** A server's clock of waits counted up to 125 ms of idle time before a burst, so it refused after 140 ms and not 250.

## What was tried

Eight modelled servers, three of them quick, with noise and stalls. Queries of 2 to 2,000 segments come 300 ms apart, and none gains from more than 8 requests.

| | Requests a query | Of 6,000 queries, those with over 32 |
| --- | --- | --- |
| Before | 60 | 1,745 |
| Divide each time by its server's pace, relative to the usual pace | 24 | 696 |
| The same, only where that brings it nearer the estimate | 50 | 1,497 |
| A piece is at least 3.5 times its server's quickest small request | 49 | 1,582 |
| The bound on a request alone | 20 | 698 |
| The bound on a segment alone | 39 | 1,166 |
| Both | 6.1 | 31 |
| Kept: both, with requests weighted by their segments | 5.6 | 14 |

Dividing by pace was our first answer, and it cured an easier model. But a pace is measured against the very estimate that is wrong. It also broke one or two of the 2,000
seeded troubles, and its second form failed 7 of 8 real runs. It is a line in `Run.learn`: `ran * usualPace / report.Pace`, with the usual pace a geometric mean over replies.

## What it costs

`choice simulate --scale 0.1 --routers 8 --rate 1500 --duration 10s --shapes groups,spread --work MODEL tidemark`, one run each. Each cell is the p99 in ms and then the work, before and after.

| | `groups` | `spread` |
| --- | --- | --- |
| `reference` | 10.1, 10.6; 1.15, 1.14 | 6.6, 6.6; 1.08, 1.07 |
| `heavy-tail` | 19.8, 21.3; 1.04, 0.99 | 23.8, 24.2; 1.26, 1.15 |
| `flat-cost` | 7.8, 7.7; 1.13, 1.04 | 11.2, 10.7; 1.19, 1.12 |
| `mixed` | 3.9, 3.8; 1.08, 1.10 | 5.5, 5.4; 1.10, 1.13 |
| `shared` | 10.1, 10.4; 1.15, 1.15 | 6.5, 6.4; 1.07, 1.07 |
| `reference,request=700us,segment=5us,slow-share=0.67,slow-speed=0.1` | 71, 30; 2.99, 1.22 | 342, 38; 3.62, 1.29 |

The bound on a request must fade quickly. With a weight of 0.1, one or two of the seeded troubles had over twice the usual p99 after they ended. With 0.15 the worst has 1.75 times.

It is one more mechanism, and a few queries are still cut far too finely. One cost for all servers is the flaw that remains: a cost for each class of server might replace the bounds.

## The runs after it

| Build | Passed | Failed |
| --- | --- | --- |
| Before, two runs at once | 607 twice, 609, 753 | 610 twice, 751, 752, each with refusals |
| With a weight of 0.1, two at once | 607, 609, 751, 763, 765, 768 | 764: 8 violations, after a noisy probe had one query cut and its pieces were retried as 256 fragments. 610: one refusal, not explained |
| ee2879c, one at a time | 607, 609, 610, 772, 773 | 774: one `restore` violation, and no refusal |

Two at once is harsher than the command asks. The last build was not run that way.

## Rules that the filter made needless

The filter and the bounds were added on top of older rules for the same job. We took those out, with one estimate of the server's. That came to 38 lines and one constant; 100 were wanted.

| Taken out | Effect | |
| --- | --- | --- |
| A jump of a cost downwards, in two forms, and a jump on a new kind's first request | A cost that is 500 times too high now takes 10 requests to mend at 10 a second, and 124 at 1,000 a second | Deleted |
| A mean of probes | A probe that is far off is believed whole. No test shows a change | Deleted |
| A third cost, for the table | A new kind inherits from the table's commonest. The simulation has one kind, so this is not measured | Deleted |
| Other flows' fair shares in a new request's wait | All waiting work counts, less what it overtakes. Twice the moves on overloaded, unlike servers, and no worse a p99 | Deleted |
| The bounds yield to all tables' | With most of the above, 91 of the 2,000 seeded troubles fail | Kept |
| A probe turns the line, apart from the filter | Queries that gain nothing from pieces are cut, and two tests fail | Kept |
| A router's lateness counts for no more than its queue takes to drain | 2% refused because of another process | Kept |

Each cell is the p99 in ms before and after, one run each, from `choice simulate --scale 0.1 --routers 8 --rate 3000 --duration 6s --shapes groups,spread --work MODEL tidemark`.

| | `groups` | `spread` |
| --- | --- | --- |
| `reference` | 10.4, 10.5 | 6.5, 6.5 |
| `heavy-tail` | 21.4, 21.5 | 24.3, 24.2 |
| `flat-cost` | 7.1, 7.1 | 10.2, 10.2 |
| `mixed` | 2.9, 2.9 | 5.4, 5.5 |
| `shared` | 10.7, 11.2 | 6.4, 6.5 |

The p99.9 of `mixed` on `spread` was 10 to 14 in three runs before, and 13, 13 and 47 after. At capacity (`place --scale 0.25 --routers 20 --settle 30s --rate 37500 --warmup 1s --duration 2s`) the p99 went from 18.2 to 17.3.

**The seeded troubles pass with little to spare.** The worst has 1.98 times the usual p99, where it had 1.75 and the bound is 2. We guessed that the jump downwards
was missed, but letting one quick request replace an old cost failed three stories, the worst at 2.38. We did not build one estimator in place of the filter and the bounds.
