# A pooled result buffer gave one client another's rows

Found by an independent, model-run test of the Go packages.

**How it showed.** An engine took each 54 kB result's buffer from a `sync.Pool`, and gave it back with `defer`. Within seconds, a complete answer had another query's rows.

**Cause.** The comment on `Result.Body` forbade a later change only over 64 KiB. That is true of `Call.Finish`, which copies at once. A `QueryFunc`'s result is read later, on the event loop.

**Fix.** The comment and the manual forbid reuse at any size. No code can make that engine right: its `defer` runs before the function returns, so another worker may own the buffer
before the package sees it. A copy on return would only make the wrong answer rare, and so harder to find, and would cost every query. An engine that still pools its buffers in that way still answers wrongly.

**Test.** None, since no behaviour changed.

**Cost.** None.
