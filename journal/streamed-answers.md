# Long results and streamed answers

## The problem

A router held every result until the last had come, so a query's results could total 64 MiB. An answer of 60 MB took 253 MiB, and its first byte came after nine tenths of its time.
Long results also hurt their neighbours. Small queries had a p99 of 54 to 70 ms beside a large one on the same servers, and 11 to 14 ms when that was on others. So most of the wait was on the one connection
to each server, behind megabytes of Parts. Four routes of 2.2 million segments took a router to 631 MiB. The Go client took 394 to 577 ms to decode 60 MB, and at 3,000 queries a second closed a connection for every second or third.

Streaming is hard here for three reasons. A result cannot be taken apart, so once its first byte has left, no hedge or retry may replace it. An engine may name missing segments, or fail, after it has written rows. And a slow client must not hold what others need.

## The design

1. A server *parks* a result of over 256 KiB, and sends only its size, its sums and a key. The router fetches the bytes with a plain GET on another connection, beside the loop.
2. A streamed query asks for its plan in pieces of about 4 MiB, only as its client reads. Each piece is a root of the usual forest of requests, and its results are passed on once it has settled.
3. A result that is lost after that is asked again. If some of it has left, which happens only above 8 MiB, its replacement must begin with the same bytes, by a 128-bit hash.

Pieces start at one segment and grow up to eightfold a round. A server stops a piece at 8 MiB, and the router asks again in quarters. A stream's parked results wait in unlinked files, so the engine ends at its own speed.
A server of the last release ignores the two new bits of an Ask and sends Parts. The router holds 64 MiB of those, and asks for the rest later.

### What else was weighed

None of these was built, so they have no figures.

| Option | Why not |
| --- | --- |
| Credits for each request, as in HTTP/2, with `Result.Write` blocking | A slow client would hold a worker on each server, a DuckDB process, or a Python engine's only thread. Rows would leave before the engine could name a missing segment. A window small enough for neighbours, 256 KiB, gives 5 MB/s over 50 ms. |
| Small socket buffers on the one connection | The same limit over distance, and one slow client still stops the connection. |
| Only whole results, with no parking | One file can give more than a router should hold. |
| Spool on the router's disk | It would survive a death mid-result even for an engine whose order varies. But routers are given 256 MiB of disk, and their floor is on it. |
| Run the whole query, and then fetch | The verdict could come first, but the whole export would lie on the servers' disks, and a lost result needs the run anyway. |
| JSON Lines, or HTTP trailers | Every prefix of JSON Lines is valid, and clients drop trailers. One JSON object with a result on each line suits both kinds of reader, and no prefix of it parses. |
| Stream any query that passes 64 MiB | Programs rely on that 422 to bound what they read, and take a 200 for a whole answer. `tidemark-sql` has no such programs yet, so it does this. |

HTTP/1.0 has no way to mark the end of a body, and nginx uses it by default. The socket's linger is set to zero before the first byte, so even a router that is killed resets the connection.

## Figures

`experiments/shapes` with seed 7, which nothing was tuned on. The router had one processor on a shared 32-core machine, at load averages of 190 to 360. Three runs each, with builds in turn, and every answer checked.

| Streamed | Router's CPU, s | In all, s | First byte, ms | Peak, MiB |
| --- | --- | --- | --- | --- |
| 1 GB in 300 results, from 12 servers | 2.15, 2.13, 2.05 | 2.43, 2.37, 2.36 | 15, 11, 9 | 51, 49, 49 |
| 1 GB in 25 results, from one | 1.85, 1.83, 1.91 | 2.51, 2.48, 2.56 | 81, 68, 70 | 63, 63, 63 |

The router had 35 MiB under small queries alone. The floor is the kernel's two copies, which are a third of the profile, or 0.7 s. Half is the check that each result is one JSON value, without which a result could forge the verdict.
That check is written by hand, since no library that we use finds a value's end as bytes go by. It reads 1,230 MB/s, where `jx` reads 760 and `encoding/json` 290.

| p99 in ms of 6 x 10 at 750 a second, beside | 97b36fe6 | Now |
| --- | --- | --- |
| Nothing | 5.3, 6.7, 7.1 | 5.4, 6.8, 5.8 |
| 6 x 100,000 every 1.3 s, on the same servers | 72, 88, 72 | 21, 18, 9.1 |
| 60 MB unmerged, back to back | 86, 84, 161 | 44, 19, 17 |
| A stream at full speed | | 8.5, 11, 12 |
| A stream whose client rests 20 ms after each result | | 7.8, 8.0, 7.2 |

The second row also has the faster merge, and parking was not timed without it. With parking alone the third row stayed at 83 ms, in one run: the router still checked each 10 MB for UTF-8 and cleared a 60 MB buffer without giving way.
Checking in steps, and sending results from where they arrived, gave the figures above. It also took that answer from 238 to 278 ms of CPU to 114 to 123, and from 230 MiB to 113.

The aim was three times the p99 alone. A second session, with seed 8 and 6.4 to 8.0 ms alone, gave 29, 9.0 and 8.4 ms for the second row, and 38, 19 and 30 for the third. So the second meets it in four runs of six, and the third **misses**.
There the one processor is full, and each turn of the loop waits for a slice of bulk work. One guess was that six fetches each take a slice, and clear 10 MB, between two turns.
Making them share one slice gave 12, 12 and 8.7 ms, and 42, 46 and 43, which is no gain, so it was taken out. The cause was not isolated.

### Routes

A name is about 35 bytes, and its place in a plan about 12. So a route of over 524,288 segments keeps its plan, and writes 4,096 names at a time as the client takes them.

| Four clients ask for 2.2 million segments, and none reads until all have begun | Answered | Peak, MiB | CPU a route, s |
| --- | --- | --- | --- |
| 97b36fe6 | Three; the fourth is refused | 399, 421, 413 | 1.1, 1.2, 1.1, with the refused one's |
| Now | Four, all begun in 0.17 to 0.23 s | 326, 343, 424 | 1.2, 1.1, 1.1 |

This harness did not repeat the 631 MiB. The CPU is in reading names from the snapshot, in each server's order.

### The Go client

| 59 MB from memory, one run | ms | Allocated, MB |
| --- | --- | --- |
| `encoding/json` | 840 | 184 |
| Results checked as they arrive, and left in place | 114 | 59 |
| Only reading it into a new buffer | 61 | 59 |
| As a stream | 12 | 0.3 |

It now keeps 1,024 idle connections to each router, in a copy of the program's default transport. With 256 kept, a router had taken 125 to 141 µs a query in place of 196 to 214.

### SQL

Servers write the whole answer of a statement that treats each row by itself, so a gateway only passes their rows on, and holds no worker. It first asks in the ordinary way, since a stream's first pieces are single segments and would slow every small statement.
That wastes up to 64 MiB on each server. Ten million rows of five columns, 715 MB of JSON, took 6.2 to 7.3 s of the gateway's CPU and 209 MiB, and 11 to 30 s at a load average of 240. Their ids added up, also through `psql`.
A statement with `ORDER BY`, `DISTINCT` or `LIMIT` is not streamed.

## What went wrong

- At first a parked result [skipped the check that a reply adds up](bugs/a-parked-result-need-not-add-up.md).
- A hedge won, and its server then died with the result. The server that it had outrun counted as tried, so the stream broke off with a sound replica left. The test that each segment comes once could not see it, since a refusal passes that.
  A loss now forgets earlier tries other than losses, and a second test holds that one working replica makes a stream complete.
- Each result on a paused server would have taken its own 3 s to be given up. The first now gives up all of them.
- Two SQL exports at once: one's ordinary first try was refused for the router's memory, and it never became a stream. That refusal now leads to one too.
- A faster writer of rows left short batches for its caller to write, and the gateway then held a whole export in memory. The test that kills every server mid-export saw it complete. The first guess, that sockets had buffered it all, was wrong.

## What a tester found

A model ran exports on Python engines behind sidecars, and checked every row.

- **Exports broke each other off.** Each has four pieces on a server, of up to 2 s each. With one replica and two workers, two of three exports ended part of the way through as `overloaded`.
  A stream that has begun now asks again after 100 ms, or a quarter of the piece's age, until the piece's timeout. All three complete. To put the piece back would have lost its deadline, and its tie to a result that was cut.
- **A rolling restart broke an export off,** if servers came back at other ports. The stream dialled the addresses of its plan's version. It now dials the present ones.
- **Open: fetches share a full link, where Parts took turns.** Three servers each had a relay of 2 MB/s and 100 ms, and results were 350 KB. Both builds answered 20 queries at once.
  Of 40, which need 7 s, 97b36fe6 answered 25 within the 5 s timeout, and this build 14. Fetching 4 MiB at a time from each server gave 16, and was taken out. Each figure is one run. A fetch also costs a lone query one more round trip.
