# Pieces near the fleet's capacity

**Problem.** At 180,000 queries a second the p99 was 34 ms, with the median server 95% busy. A query reached 5 servers in 8.2 requests, and each request costs 0.5 ms whatever it reads.
So the requests beyond one a server were an eighth of all the work. [Placement](bands.md#what-failed-copies-across-partitions) saved 4% of the work, and little of the tail.

All are simulated, one run each, on 600 servers with bands:

```sh
go run -C experiments ./choice place --seed 12 --settle 60s --warmup 1s --duration 2s --rate 180000 tidemark
```

| A piece, which is at most twice its usual size | p99 at 30,000 | At 150,000 | At 180,000 | Requests at 180,000 |
| --- | --- | --- | --- | --- |
| Is at least a quarter of its server's wait, **as it still is** | 8.3 | 15.0 | 34.2 | 8.2 |
| Is always twice as large (`piece=7`) | 10.8 | | 24.0 | 6.4 |
| Is at least the wait | | 15.3 | 26.2 | 7.3 |
| Is at least twice the wait | | 15.5 | 25.3 | 7.0 |
| Is longer by the wait ([patch](../experiments/choice/own-wait.patch)) | 8.4 | 15.7 | 24.5 | 6.8 |
| The same, on seed 31 | | 15.9 | 23.8 | 6.9 |
| Is longer by four times the wait | 8.5 | 15.8 | 24.8 | 6.7 |
| Is longer by the least wait of its server and two others ([patch](../experiments/unfinished/pieces.md)) | | 15.3 | 25.2 | 7.0 |

**What failed.** To go by the server's own wait was simplest and quickest. But it failed 2 of the 2,000 seeded stories of trouble, whose p99 was up to 2.25 times the calm one afterwards.
Our guess is that a chance queue on an idle fleet doubled the pieces of a large query. With two other servers asked, all passed. After another change to cutting, one failed (seed 1142), which passes without this rule. **So none of these is in the product.** A mean over time was not tried, since it would outlast the trouble too.

**Cost.** 0.3 ms at 150,000. Where a third of the fleet is idle, as a cold tier is, pieces may grow only behind a long queue, as before. The last rule was run on one seed.

**What stands in the way.** The roofline of this placement is 218,000, on a query's fewest servers. With that rule, at 180,000 the median server is still 92% busy, and the busiest 99%.
