# Crowds

## The problem

Every viewer of a dashboard sends the same queries at the same moment. When 200 clients sent one 60 ms query, over 160 were refused,
because servers did the work 200 times. An engine that queues instead makes the last client wait 3 s.

A cache would have to say how long an answer stays true, and on a growing segment it does not stay true at all. So queries share only a run
that is under way, and only where each could have had that answer alone.

## The design

The first query runs as it always did, and is listed as the *leader* in a table that all loops read: 256 maps, each with a lock. A *joiner* waits on its own loop,
with its own timer. The leader posts one read-only answer to the joiners' loops, and each writes its own verdict in front of the same bytes.
A hash only finds the leader. The whole query is then compared, so a collision cannot give one client another's rows.

| Question | Answer | Why not the obvious way |
| --- | --- | --- |
| Which version? | The run's must be the router's current one, or not yet chosen. It is checked again as the answer arrives. | A run can pin its version on one loop just before a query joins on another, and say so just after. |
| Which age? | That of the view which the joiner saw as it joined. | The leader's proof is older, and could fail a `max_age_ms` that the query would have met alone. |
| A longer timeout? | It leads a new run, with twice that timeout. | Servers stop at the timeout that they were sent. To join and then retry wastes the joiner's time. Without the doubling, 200 timeouts in rising order are 200 runs. |
| A shorter one? | It joins, and gives up by itself. Its refusal names every segment as missing. | Asking the leader's loop what has arrived is a second exchange, for a refusal. Under `allow_partial` it would matter, so there timeouts must be equal. |
| The leader's client goes? | The run goes on until its last joiner has gone. | Handing it to a joiner would move calls between loops' connections. |
| The run meets a fault? | Joiners try once more, together, for the time that they have left. One that allows a partial answer keeps the better of the two. | The fault may have ended before they arrived. With no bound, each would lead in turn. |
| Memory? | Each joiner counts the whole reply, though there is one copy. | Counting it once would let one client's budget pay for another's slow reading. |

## Late-comers

A query that reads a growing segment may not join once a request has left, which is microseconds after the leader arrives. So that rule alone shares nothing.
Late-comers now *gather*: the first leads the next run but holds it back, until the run ahead ends or 1/16 of its timeout has passed. A change of version is treated alike.
The second of two overlapping runs starts at once, and a wait that gathered nobody is not repeated. Otherwise two clients that poll one query would double each other's wait for nothing.

`go test ./test/engine -run '^$' -bench Crowd -benchtime 20x`, on an idle 7-core machine: a router, a sidecar and an engine that takes 60 ms, four queries at a time.
Runs are counted in the engine. Every query was answered in full. The rows without gathering are of 2 or 3 crowds, with `ungathered` set to 2^30.

| 200 clients | Together: runs, most | Median wait, longest | Over 200 ms: runs, most | Median wait, longest |
| --- | --- | --- | --- | --- |
| Payloads differ, so nothing is shared (2 crowds) | 200 | 1,582 ms, 3,049 | | |
| Sealed segments | 1 | 64, 132 | 4 | 34, 63 |
| About 60 changes a second, no gathering | 2 | 67, 72 | 13 | 55, 68 |
| About 60 changes a second | 2 | 65, 76 | 6 | 81, 126 |
| A growing segment, no gathering | 200 | 1,550, 3,034 | 200 | 1,467, 2,849 |
| A growing segment | 3 | 125, 134 | 6 | 96, 127 |

Gathering costs a late-comer up to one run's time. Under changes that is a loss while the engine has room, and it halves the work.

## What it costs the others

A query with no payload pays a few branches. One with 256 bytes and no twin pays 150 ns and no allocation (`BenchmarkLeadAlone`).
At 15,000 such queries a second on one core (`lab bench --segments 20000 --tables 10 --servers 6 --pin 1 --rate 15000 --duration 8s --payload 256 --rows 2 --merge`),
the router used 0.83 to 0.90 of it, and 0.85 to 0.86 with sharing compiled out. The p99 was 4.2, 4.9 and 116 ms with it; without, 4.0, 5.0 and a run that missed 1.3%. So that is noise.

## Checking it

A joiner's answer is held to every rule of the checker. A build with both checks of the version removed was run under `lab bench --crowd 12` for 10 s: `forward` caught 170 of its 362 shared answers.

Sharing broke the tests that fill a server by repeating one slow payload, since the server no longer filled. They now number their payloads, as does the lab. Any load test must.

## Not settled

- A run times its last-resort retries by its own timeout, so a joiner with a much shorter one gets hedges but may miss such a retry.
- A table counts as growing if any of its segments is, even when the query's partitions have none.
