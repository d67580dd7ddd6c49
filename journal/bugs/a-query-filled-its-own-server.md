# A query filled its own server

**Found by** a model that ran [the scripts of old bugs](../scripts-of-old-bugs.md#a-slow-query-fills-its-own-server).

**How it showed.** A lone query, 20 times slower than its kind, got 429 from an idle server with one worker. It was thought to need `allow_partial` and too short a timeout. But a query that had time to finish was refused too.

**Cause.** A query that is short of time sends more pieces than the server has workers. They waited behind each other until the server turned one away, and the router took that for overload.

**Fix.** If the query has two other requests at that server for each worker, the piece waits until they leave a worker free. Two for each is the fewest with which a server refuses. If it is full again then, others have filled it, and the query is refused.
To wait whenever one other request is there was not built: under real overload most cut queries have one.

| Real processes, 10 s of work | Before | After |
| --- | --- | --- |
| Partial answers in 40 tries, with a timeout of 4 s | 5 | 40 |
| Complete answers in 10, with 13 s and no `allow_partial` | 6 | 10 |

**Cost.** Overload is refused as quickly, but for a rare query. These runs are `choice simulate --scale 0.1 --routers 9 --warmup 2s --duration 4s`, with a line added to print each refusal's time. Each cell has before, then after.

| Scene | Missed | Time to a refusal: p99, ms | Longest, ms | Pieces that waited |
| --- | --- | --- | --- | --- |
| 30,000 a second | 17,348; 18,195 | 0.93; 0.89 | 115; 1 | 4 |
| Seed 78 | 18,939; 18,260 | 0.89; 0.90 | 1; 1 | 3 |
| Seed 79 | 16,615; 16,271 | 0.94; 1.08 | 114; 115 | 1 |
| Seed 80 | 17,585; 16,175 | 62; 0.89 | 115; 1 | 1 |
| 9,000 a second, one worker | 7,034; 7,473 | 0.90; 0.92 | 543; 661 | 93 |
| Seed 78 | 8,129; 7,794 | 0.91; 0.90 | 628; **2,237** | 106 |
| Seed 79 | 7,463; **8,436** | 0.89; 0.91 | 653; 1,433 | 110 |
| Seed 80 | 8,166; 8,016 | 47; 42 | 897; 940 | 82 |
| A flood of 40,000 | 16,608; 16,654 | 0.91; 0.91 | 1; 1 | 2 |
| A flood of 10,000, one worker | 4,690; 4,657 | 0.90; 0.89 | 574; 587 | 21 |

Over the four seeds, misses fell by 2% with four workers, and rose by 3% with one. That is within the noise: a single piece that waited moved them by 8%. In the floods, other tables missed nothing.

**Test.** The scenarios in `scatter/testdata/crowded.txt`.
