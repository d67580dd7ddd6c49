# Pieces near the fleet's capacity

**Problem.** At 180,000 queries a second the p99 was 34 ms, with the median server 95% busy. A query reached 5 servers in 8.2 requests, and each request costs 0.5 ms whatever it reads.
So the requests beyond one a server were an eighth of all the work. [Placement](bands.md#what-failed-copies-across-partitions) saved 4% of the work, and little of the tail.

All are simulated, one run each, on 600 servers with bands:

```sh
go run -C experiments ./choice place --seed 12 --settle 60s --warmup 1s --duration 2s --rate 180000 tidemark
```

| A piece, which is at most twice its usual size | p99 at 30,000 | At 150,000 | At 180,000 | Requests at 180,000 |
| --- | --- | --- | --- | --- |
| Is at least a quarter of its server's wait, as before | 8.3 | 15.0 | 34.2 | 8.2 |
| Is always twice as large (`piece=7`) | 10.8 | | 24.0 | 6.4 |
| Is at least the wait | | 15.3 | 26.2 | 7.3 |
| Is at least twice the wait | | 15.5 | 25.3 | 7.0 |
| Is longer by the wait ([patch](../experiments/choice/own-wait.patch)) | 8.4 | 15.7 | 24.5 | 6.8 |
| The same, on seed 31 | | 15.9 | 23.8 | 6.9 |
| Is longer by four times the wait | 8.5 | 15.8 | 24.8 | 6.7 |
| **Is longer by the least wait of its server and two others** | | 15.3 | 25.2 | 7.0 |

On two seeds that nothing was tuned on, with a later balancer. None was refused.

| Seed | p99 at 30,000, before; after | At 150,000 | At 180,000 |
| --- | --- | --- | --- |
| 47 | 8.1; 8.0 | 14.1; 14.3 | 28.7; 22.3 |
| 83 | 8.0; 7.8 | 14.4; 14.4 | 29.0; 22.3 |

**A wrong guess.** To go by the server's own wait failed 2 of the 2,000 seeded stories of trouble, and the last rule failed one (seed 1142), with up to 2.25 times the calm p99 afterwards. We thought that a chance queue on an idle fleet had doubled the pieces of a large query.
That story passes on later code, so we traced three others that came nearest to the limit with the rule. In each, it last acted within 15 ms of the trouble's end, 2 s before the first query that is judged.
A story's p99 is about the second slowest of 200 queries, and any change gives those other random draws. Over all 2,000 stories the rule makes no difference:

| p99 over the calm one | Mean | Over 1.3 | Over 1.5 | Over 1.7 | Most |
| --- | --- | --- | --- | --- | --- |
| Without the rule | 1.054 | 145 | 37 | 10 | 1.95 |
| With it | 1.055 | 138 | 31 | 13 | 1.95 |

So a story that passes the limit of 2 after some change may be chance. Compare the whole spread before you blame the change.

**Cost.** Up to 0.3 ms at 150,000. Where a third of the fleet is idle, as a cold tier is, pieces may grow only behind a long queue, as before.

**What stands in the way.** The roofline of this placement is 218,000, on a query's fewest servers. At 180,000 the median server is still 91% busy, and the busiest 99%.
