# Real clients, proxies and slow readers

## The problem

The loop read one form of request, the one that Go and curl send, and left the rest to `net/http`. I had taken the rest
to be rare. But Java's default client offers h2c on every request, a streamed body is chunked, and nginx sends HTTP/1.0 on a
new connection each time. Each of those requests moved its connection off the loop and back.

Router CPU for each query in µs, from `BenchmarkRouterCPU` in `test/proxy`: one query at a time, both builds at once, one
run each, on a machine with three times more work than cores.

| Client | 00c2b0e | Now |
| --- | --- | --- |
| Go | 180 | 187 |
| Go, chunked | 577 | 217 |
| curl with `Expect` | 723 | 287 |
| Java | 837 | 333 |
| Java through HAProxy, which passes the offer on | 1,023 | 450 |
| Python `urllib`, a connection for each query | 717 | 467 |
| nginx with no settings | 403 Forbidden | 500 |

Java also costs 1.5 times Go's figure through nginx, where the router gets the same form from both. So that part comes from the
client's slower pace, and not from its requests. The usual request is no slower: `BenchmarkRequest` has a median of 0.61 µs
against 0.67, in seven noisy runs each. The first form seemed a little slower, so headers are now checked eight bytes at a time.

## Choices

- **Chunks are scanned, and joined only once the last has come.** Decoding as they arrive would save a pass, but the loop could
  then no longer hand a malformed body to `net/http`, and would need its own errors.
- **A new connection goes to a loop on its first bytes.** That is the gain for `urllib`. It still costs 2.5 times a kept
  connection, since the runtime accepts it and it is then duplicated for the loop. Accepting on the loop should be cheaper, but needs
  a second copy of the TLS handshake and of the reserve of descriptors. I did not build it; the examples keep their connections.
- **Both framings.** `net/http` deletes `Content-Length` from a chunked request before a handler sees it. So wherever it reads a chunked
  request, the connection closes. The loop sees both headers, and closes only then.
- **The `Host` check** exists to stop a page from reading a loopback node under its own name. A page's POST always has an `Origin`
  and is refused for that, so checking the host of a POST added nothing. For a GET, a name without dots is allowed, [except from a browser](bugs/page-reads-a-node-under-a-name-without-dots.md).
  A flag that lists hosts would be stricter, but would leave nginx's first try failing while `/readyz` passes.

A test that pipelines random forms in random pieces found a fault in my first version. A client with over 64 KiB of unread replies was
slowed by a detour through `net/http`. If its next request was chunked, the new rule closed the connection, and the reset took earlier
replies with it. Such a client now waits on the loop.

## A client that hangs up

A closed socket and a half-closed one both show as the end of input. Treating that as gone breaks `printf … | nc`, and waiting kept the
servers working for 1 to 2 s. Every reply begins with `HTTP/1.1 `, so the router sends those bytes ahead. A closed socket answers with
a reset within a round trip, and a half-closed one just has the start of its reply early.

## Replies

A 64 MiB reply was copied and encrypted whole in one turn. It is now lent to the connection, which copies, encrypts and writes 256 KiB a turn.

A budget alone lets four clients that never read shut out every large reply for 30 s. Dropping the oldest to make room would cut off clients that
are reading well. So those that have taken nothing for 3 s are dropped once a quarter of the budget is in use, and after that a new reply is refused.
The price is that a very slow reader can look stalled, because a socket's buffer drains in large steps.

`http.Server.WriteTimeout` bounds a whole reply, which would end long streams. Each 64 KiB gets its own deadline instead.

## TLS

The answer to a client's key update waited in memory for the next reply. If the connection moved to `net/http` first, the answer was lost though the
keys had changed: "bad record mac". It is now written at once.

Certificates are compared with their files when a handshake or a scrape needs them, at most once a second. A watcher would need a goroutine
and care for renames and swapped links, and a signal would need something to send it.

## Fuzzing

150 s each found nothing: 1.9 million requests against `net/http`, and about 380,000 inputs each for checkpoints, floors and streams of
frames, with checksums repaired and a bound on memory. With Go's default time for minimising, the last three spent most of a minute on that and ran
few inputs, so pass `-fuzzminimizetime 1x`.
