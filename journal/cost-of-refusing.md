# The cost of refusing

## The problem

A router's core that answered 15,000 queries a second answered 7,800 when it was offered 25,000. Two earlier entries blamed
[the order of refusal](router-cost.md#past-capacity-throughput-halves) and [a short queue of writes](fair-admission.md#not-settled).

## Finding the root

Counters in the loop, for one second each, on a busy machine. The reference fleet was offered 22,000 a second through 1,024 connections.

| | Started | Refused | Writes to servers | Age of the queue of writes |
| --- | --- | --- | --- | --- |
| As it was | 4,700 | 17,600 | 4,400 | 41 ms |
| No limit on the queue of writes | 11,400 | 9,700 | 3,300 | 72 ms |
| No limit, and whatever is 30 ms old is written | 7,400 | 8,800 | 5,100 | 32 ms |

The gate was shut for lack of room in 548 of 551 turns, so I first took its limit for the root, and meant to delete it. But the core was
full in every row, and the first two dealt with the same 21,000 to 22,000 clients' requests. So those are what fills it. Reading a request
and writing any reply, which wakes the client, took about 30 µs there, and all else in a well-shared query about as much again. Without the limit, the
little time that is left goes further, at nearly twice the wait.

**A refusal cannot be made cheap.** Decoding it and composing its reply are about 6 µs, and the rest is the kernel's. With *x* for an exchange with a
client, *c* for the rest of a query and *O* offered, a core answers (1 − *O x*) / *c*. With *x* = *c*, that is nothing at twice the peak. To answer 90% at
twice the peak, an exchange would have to cost under a tenth of a query.

So the loop must be offered less. An HTTP/1.1 client sends nothing more on a connection until it has its reply, and that is the only lever.

## The design

Refusals past a budget are held, and leave in turns in which no query waits. Each one that leaves brings its client back just when there is
room, so the number of refusals finds its own minimum. None is held over 2 s. Before, only a repeated query's refusal was held, for a fixed time:
4,096 connections still drew 8,000 refusals a second at 500 ms, and any number at 50 ms.

A connection that carries several tables is probably a proxy's, and holding it takes it from the quiet tables too. Those have a budget of 6,000 a second, and only a
loop that is short of time holds them. A flood at the servers, or past a quota, is still refused at once.

## Results

`experiments/admission --span 2s overload`: one router core and 600 stubs, on eight cores of a 32-core machine whose other cores ran other measurements. The load comes over 4,096 connections,
and is measured from its second second. *Peak* is the same run's best with 256 or 512 clients: 22,000 to 37,000 a second. One stage's rate varies by a fifth between runs.
Only statuses are checked. Three runs of each; the first and last columns alternated, and the middle one ran minutes before.

| Answered, % of the peak | abcc96d | The build before this change | With it |
| --- | --- | --- | --- |
| All tables, twice the peak | 21, 58, 82 | 56, 56, 41 | **86**, 111, 111 |
| Four times | 38, 62, 51 | 56, 47, 42 | 104, 109, 109 |
| Clients retry at once | 53, 52, 83 | 51, 51, 70 | **86**, 117, 102 |
| One table, twice the peak | 80, 73, 73 | 63, 72, 55 | **75, 62, 86** |
| Four times | 94, 80, 70 | 89, 77, 60 | 91, 96, 99 |
| Clients retry at once | 64, 82, 68 | 111, 78, 77 | **83, 80**, 99 |

Refusals fell from 70 to 98% of the peak's rate to 14 to 20% with all tables, and from 29 to 41% to 5 to 10% with one. Ten quiet tables, on connections of their own,
were never refused in either build. Their p99 was 1.2 to **2.4** times that at the peak, and under 3 ms one second after the load.

Those rates of refusal are too high: they include the refusals that were still held when the load ended, one for nearly every connection.

### One table at twice its peak

That still misses, and refusals are not the cause: within the span they are 2 to 5% of the peak. A profile has much the same shape as at the peak, with everything slower.
`experiments/admission connections` finds part of it. The peak is measured over 512 connections and the overload over 4,096, and with only 512 of those asking at a time,
and so no overload, the router answers 84 to 98% of its peak. The rest is not explained. My guess is that with most connections held, the others seldom ask
together, so that fewer queries share a write: there were about a tenth more writes for each answer.

At first a refusal was held for at least 500 ms even once the backlog had gone, and the core was then up to 11% idle. Letting eight go in each turn with no backlog
looked worse with all tables (44 to 68%, in one run on a busy machine). Now one leaves in each such turn, and none passes those that are held. Three alternating runs, with stages of 1 s:

| Answered, % of the peak | Held at least 500 ms | One a turn |
| --- | --- | --- |
| One table, twice the peak, in short turns with the peak | 83, 78, 79 | **84, 81**, 94 |
| The same, measured once after the peak | 70, 67, 61 | **70, 85, 70** |
| Four times; clients retry at once | 101, 88, 89; 121, 90, 86 | 91, 94, 95; 100, 97, **84** |
| All tables, any of the three loads | 98 to 120 | 90 to 122 |
| Refused, with all tables | 7 to 12 | 1 to 5 |

The gain in answers is within the noise. I kept it for the fewer refusals, and because they end with the overload. In the trial below, 805 to 919 of the 10,000
queries that were due after the overload got no answer with the least hold, and none with one a turn. The tool was as far behind with either: 3.2 to 5.1 s, and 3.2 to 3.8 s.

## The price

Slowing a client moves its queue to the client. Our load tool has 1,024 connections and no limit on that queue. Offered 25,000 and then 50,000 a second for 2.5 s each, and then 5,000:

| | abcc96d | Now |
| --- | --- | --- |
| Complete at 25,000 | 8,200, 24,600, 20,600 | 24,900 to 25,100, with a median wait of 460 to 800 ms |
| How far behind the tool was afterwards | 0.6 to 0.8 s | **2.5 to 3.2 s** |

The build before this change already had that wait at 25,000, since so few connections never make a query late enough to be refused. A core that only refuses gets through
a backlog about 1.6 times as fast as one that answers. So for such a client, 90% of the peak and a quick end exclude each other, and I chose the answers. A client that limits
its queue has both. One that opens connections without limit is not slowed, and has not been measured.

### How long to hold a pool's refusals

The hold on shared connections was then cut from 2 s to 50 ms, unmeasured, since a pool's backlog delays every table. That cost the rows for all tables their target.

My first race of the two showed nothing. One peak, the better of two stages, stood for three loads, and a core's speed drifts by a fifth within seconds. `overload` now measures
the peak just before and just after each stage. Four builds ran at once on an otherwise idle machine, on eight cores each, four times, changing cores. Each cell is the mean and range of twelve stages.

| Answered, % of the peak | All tables | Refused | One table |
| --- | --- | --- | --- |
| Held 50 ms | 80 (64 to 98) | 24 to 32 | 93 (68 to 126) |
| **Held 2 s** | 95 (76 to 112) | 1 to 4 | 90 (76 to 100), by the same rule as above |
| 2 s, and they leave while under three turns' queries wait | 103 (77 to 129) | 2 to 5 | 91 (69 to 125) |
| 2 s, and they leave while under 3 ms of queries wait | 100 (84 to 121) | 1 to 5 | 90 (68 to 115) |

The last two rows keep a short queue standing, so that turns are full and share more writes. They gain under a tenth, and are not kept. They also refute my guess about one table, which they did not help.

The short hold did not even spare the pool. Only eight refusals leave in a turn, or 6,200 a second, so the router took queries from the pool at 108% of its peak, against 97%: any real overload
backed it up either way. It does help when one table's queries are costly, so that the peak is low and all the rest can be refused. That is reasoned, and not measured.
So it now applies only while one table takes most of the loop.

One table answers least at twice the peak (68 to 97%), more at four times, and most with retries. That is the order of how many connections must take part: about 2,000, 1,000 and a few hundred, since a
connection of the open loop asks only so often. It agrees with `connections`, and I take the miss for cold sockets.

### A fixed pool cannot be caught up

`experiments/admission pool` sends through 1,024 connections from one queue, for 2 s, and then at a quarter of the peak. In 48 such surges the router **refused under 1% of its peak**, whatever its rule for holding:
so few connections keep the queue in the client, where a router cannot see it. After twice the peak, 2 s of work is left, and drains at three quarters of the peak, in 2.7 s. It took 1.3 to 4.0 s.
To refuse everything would be 1.6 times as fast, and answer nothing. A client that drops what has waited 500 ms for a connection was normal 0.6 to 0.8 s after four times the peak.

## Overloaded servers

`experiments/admission --span 2s servers`, in the same runs: 30 stubs that take 8 ms or more, and 2,048 connections. The router has time to spare, so this measures
[the servers' queue](server-queue.md). Rates can pass the peak, which is of 256 clients at most. Cheap queries may also be answered first.

| | abcc96d | Now |
| --- | --- | --- |
| Answered at two and four times the peak | 115 to 179% | 131 to 268% |
| With clients that retry at once | 122 to 134% | **84** to 187%; up to 82 queries in a stage timed out |
| Quiet tables' queries refused in a stage | up to **40** | none |
| Their p99 beside one table, over that at the peak | 0.8 to 1.7 | 0.6 to **1.6** |
| Their median beside all tables | 500 to 550 ms | 25 to 66 ms |
| Their p99 beside all tables: twice; four times; retries | 600 to 1,270 ms | 61 to 92; **133 to 363**; **106 to 511**, against 82 to 108 at the peak |

The peak with all tables was 660 to 840 a second, against abcc96d's 870 to 960, on fleets of different seeds.

## Checkpoints for clients that never read

`experiments/admission checkpoints` has 4,000 clients ask a router with 2.2 million segments for a checkpoint, and read nothing. Four were served and 3,996 got 429. The
router's peak grew from 104 to 164 MiB, connections included. A transfer streams from a shared snapshot and ends after 20 s without progress, so nothing was changed.
