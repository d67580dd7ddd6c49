# The sidecar

## The problem

An engine in any language should get the five promises from four endpoints. But it is another process, with a disk of its
own. It can stop, hang or come back empty while the sidecar's heartbeats go on, and it lists only ids.

## Liveness

| Design | Why not, or why |
| --- | --- |
| Leave it to routers' retries | Answers stay right, but the store counts the dead engine's replicas as copies, and may unload the last real one. Not built. |
| Report every replica lost | A restart of two seconds would change each replica twice. Not built. |
| Exit, or stop the data server | Nothing is left to say why, and it needs a supervisor. Not built. |
| **The holder falls silent** | The store already handles a silent server, in one small version, and compares it with its listing when it returns. `Holder.Suspend` is all that was added. |

A slow listing alone does not mean that the engine is down: one with a single thread lists only after the loads ahead of it.
So any request that it serves is a sign of life.

A listing can cross a load or an unload, and lack an id that is not lost. Each load is therefore stamped with a counter,
and a listing judges only what was loaded before it was asked for. An id that a query finds missing only prompts a listing.

## Ids that the sidecar has no record of

The sidecar writes each segment's description to disk before it asks for the load. If its folder is lost, the engine
has ids that may be this store's, or may be left from a trial cluster, which gave the same small numbers to other data.

| Design | Why not, or why |
| --- | --- |
| Trust them | Complete answers from another cluster's data. |
| Send `/load` again | The same, with any engine that skips an id that it has. The test's engine does. |
| Unload, then load | Never wrong. But if every sidecar's folder is lost at once, and the archive has expired, it destroys every copy. |
| Load under a spare id, unload both, load | Released in abcc96d. We took the first load as proof that the data could be had again. But a source can fail between two loads, and then no copy is left. Its spare id was the id with one bit set, so a spare left by another store also passed as proof. |
| Load under a spare id, and serve from that for good | One load. But every query, listing and reply would translate ids, and the catalog would need a new format. Not built. |
| **Load under a spare id, unload the stray, load, unload the spare** | A copy exists at every moment. It loads twice, in a rare case. |

The spare id is a hash of the store's identity and of the segment, so it needs no record, and a try after a restart finds the
same spare. While the source is down the spare is kept but not served, like the stray before it.

Ids that the store never orders are left in the engine, since a restored store may have forgotten them. An endpoint
that described each id would be simpler here, and more work for every engine.

## A damaged catalog

bbolt maps its file and trusts it, so a truncated one was a panic or a memory fault. The sidecar reads every record as it
opens the file, and turns either into an error. It does not delete the file itself: that reloads every segment, and the
disk may need looking at first. The test cuts the file at every half page, and zeroes each page.

## Replies that look complete

Unknown fields are allowed, so a mistake in an engine can look like an empty answer. The first checks matched exact spellings,
and passed `"Error"`, `"errors"`, a second `"error":null`, and numeric ids under `missing_ids`. Names are now compared without case
or separators, and ids as strings or numbers. Refusing every unknown field would be complete, but would fail released engines that add
`"took":3`. The price of the wider net is that a list of numbers which all happen to be ids asked needs `"missing":[]` beside it.

## The cost of the hop

The target is 150 µs more at the median than asking the engine directly. The table has the median in µs of 2,000 queries, sent
one at a time in alternating batches, with a payload of 256 bytes and a result of 1 KB. It was a virtual machine shared with
other work, with 2 to 6 threads ready to run for each core. The second column has two runs. `BenchmarkSidecar` in
test/engine measures the first and last rows.

| Way | Every process on one core | On any of 26 cores |
| --- | --- | --- |
| The engine directly | 56 | 135, 106 |
| A Go program that only copies bytes between two sockets | 150 | 421, 445 |
| The sidecar, with `net/http`'s transport, 16 threads | 310 | 901, 931 |
| With the request sent on the worker's own goroutine, 16 threads | 233 | 652, 682 |
| And with raw system calls, 16 threads | 193 | 618, 641 |
| The same, 2 threads | 188 | 603, 629 |
| **The same, 1 thread** | **144** | **561, 556** |

On one core the hop adds 88 µs, which is its processor time. Across cores it adds about 440, and misses the target. About
310 of that is what any process in between cost there, where waking another core is slow. It has not been measured on a quiet machine.

Parsing was the suspect, and hardly shows in the profile. The time goes to wake-ups. An ordinary system call from an idle Go
process wakes the runtime's monitor thread, which was a quarter of the profile. With one thread, the price is that checking a
result of many megabytes delays other queries, by the runtime's 10 ms at a time; `GOMAXPROCS` lifts that.

## Back to `net/http`

The last four rows are of a client of the sidecar's own, in abcc96d. It gained 77 µs a request on one core, and about 250 across
cores, which is under 3% of the reference query's 11 ms of work. But it had to repeat every limit of `net/http`, and missed one: an
engine's header of 300 MiB took the sidecar to 1.3 GB. The sidecar now uses `net/http`'s transport, with headers and the bodies of
errors limited to 1 MiB. The raw system calls and the single thread stay. That combination was not timed then.

## The hop, a second time

On an idle machine that combination added 235 to 312 µs. In a profile of one query at a time, the runtime's monitor thread was back, with a fifth of
the samples. Reads and writes were raw, but the `setsockopt` for [Python's sake](#40-ms-from-python) was an ordinary call, and one is enough to wake it.

| Build | The sidecar's CPU for a query, µs | Added to the median, µs |
| --- | --- | --- |
| Before | 250, 226, 251 | 231, 209, 250 |
| That call made raw, alone | 176, 196, 195 | 219, 246, 248 |
| **And no `http.Transport`; the call only when a reply comes in pieces** | **156, 152, 199** | 205, 202, 263 |
| A C program that only copies bytes, between C programs | | 67, 74, 83 |

These are three runs of 3,000 queries, in turn, at load averages of 34 to 53. The processor time fell by 30%. **The wait did not measurably fall, and still misses 150 µs.**
We had expected it to follow, but the monitor runs on another core, beside the query. What remains is flat: 20% in two sends, 13% in waiting on sockets,
7% in allocation and 6% in growing a new goroutine's stack. Keeping the goroutines would save that last share, and was not built.

This is not the old client again. `net/http` still writes each request and parses each reply, with its chunks and lengths. The sidecar keeps only the idle connections, the
limit on headers, and a look at each connection before it is used again, which the transport had a goroutine for.

A model tried thirteen odd ways to reply, on this build and on 97b36fe6: chunks with trailers, HTTP/1.0, early closes and the like. One gave wrong answers, on both: a second reply, 20 ms after the first, is taken for the next query's.
The likely form is a watchdog's error followed by the handler's result, so a connection is now kept only after a 200. To catch two 200s, engines would have to repeat something of the request, and those written for 97b36fe6 do not. [That came later](#naming-a-replys-request).

## Another cluster's engine

An engine lists only ids, and two stores issue the same ones. Loads are durable, so an engine that both lacks an id and has one that was
never ordered has another disk. The sidecar then forgets its records. We did not take an unknown id alone as a sign: an unload need not be
durable, so a power cut would take every replica offline. An engine with exactly our ids, more of them or fewer still passes.

## 40 ms from Python

Python's `http.server` writes a reply's head and body apart. On a connection that is kept open, the kernel holds the body
until the head is acknowledged, and the other end delays that. Python's own client took 43 ms for each request to the example
engine. The sidecar asks its kernel, when it has read only a part of a reply, to acknowledge at once, and a whole query through a router took 4 to 10 ms.

## Memory, at the other endpoints

Each endpoint of a data server and a router was read for what one request can make it hold.

| What | Was | Now |
| --- | --- | --- |
| Requests that wait for a worker | Bounded by count, 8,192, and each may have 1 MiB of payload and 32 MiB of ids | 256 MiB of large ones. Small ones, and one that finds a free worker, are never refused for it. |
| A payload, a table's name | Up to a frame's 41 MiB, and 1,024 names were kept | 1 MiB and 4 KiB |
| `GET /v1/holdings` | A copy of every id for each reader | Eight at once; others wait |
| A refusal's words, in a router's last 1,024 | Whatever a server or a program's merge gave | 4 KiB |
| Replies to a router that asks and never reads | We guessed unbounded. The loop already stops reading such a connection. | The same |

## Naming a reply's request

An engine that replied 200, and again once the next request had come on that connection, had its second reply taken for the next query's. That was a wrong answer, and a listing or a load could be misled in the same way.
HTTP/1.1 pairs replies with requests by their order alone, so the fact that was lacking is which request a reply answers.

Each request now has a random token in `Tidemark-Echo`. Connections are used again only while replies have their tokens. A reply with another token is never used, and one with none only as a connection's first.
Every call to the engine passes through that one check. A refused reply counts as a broken connection, so the sidecar repeats no POST, and a query's retry is the router's, within its budget.

| Option | Verdict |
| --- | --- |
| Look at a connection before it is used again | We already did. It misses a reply that comes after the look. |
| Require the token | It would stop every engine written for 97b36fe6. |
| A new connection for every request, to every engine | Right, but all engines would pay for it. |
| **Keep connections only for engines that echo** | Chosen. The others pay, until they add one line. |

These are three runs in turn of the sidecar's client alone, with 16 requests at once on two threads, over loopback, at load averages of 75 to 85. The queries did no work, and each reply was checked.
They are from [a build that kept its own connections](shelved-work.md); the product leaves that to `http.Transport`.

| Engine | Requests a second | CPU for each, µs |
| --- | --- | --- |
| Go, echoes | 38,765, 40,303, 40,077 | 48, 47, 47, at both ends |
| Go, does not | 8,657, 9,058, 8,984 | 207, 197, 201, at both ends |
| 97b36fe6's SQLite example, with the line added | 2,108, 2,419, 2,291 | 105, 96, 107, in the client |
| That example as it was | 828, 925, 973 | 398, 380, 383, in the client |

We had feared for the ports, and rightly: with an ordinary close, 1,000 requests left about as many sockets in `TIME_WAIT`. So the sidecar resets such a connection once it has read the reply.
It sends `Connection: close` first, so that the engine is not reading when the reset comes. The old example then served 982 requests a second for 74 s, logged nothing, and left no socket in `TIME_WAIT`.
The Go engine served 9,238 a second for 72 s. No request failed.
A threaded Python engine that does not echo, with 5 ms queries from 32 clients, answered 5,549 in 20 s against 24,794 before. With Python's default listen backlog of 5, its p99 rose from 0.09 to 1.26 s. No query failed in these single runs.

No other hop has the hole: a data server's frames carry their request's tag, and the Go client speaks only to Tidemark's own routers and members, which write one reply to each request.
Each request now has a random token in `Tidemark-Echo`. A connection is kept only after a reply with its token. A reply with another token is never used, and one with none only as a connection's first.
`go test ./internal/sidecar -run '^$' -bench Echo -cpu 2` repeats the Go rows.
No other hop has the hole: a data server's frames carry their request's tag and its parked results their key, and the Go client speaks only to Tidemark's own routers and members, which write one reply to each request.
