# A reused result buffer gave one client another's rows

**Found by** an independent, model-run test of the Go packages.

**How it showed.** An engine took each 54 kB result's buffer from a `sync.Pool`, and gave it back with `defer`. Within seconds, a complete answer had another query's rows.

**Cause.** The comment on `Result.Body` forbade a later change only over 64 KiB. That was true of `Call.Finish`, which copies at once. A `QueryFunc`'s result was read later, on the event loop,
after its `ctx` had ended and other queries had begun.

**Fix.** A body of up to 64 KiB is copied as soon as the function returns, on its own goroutine, and before its `ctx` ends. So an engine that reuses it afterwards is safe, as that comment said.

**Test.** `TestAnEngineMayReuseASmallResultOnceItHasReturnedIt`.

**What was tried.** Copying into a new slice. The allocation lets the collector park the goroutine, and the engine that showed the bug still answered wrongly within 261 queries, in four runs of four.
With room taken before the function is called, it gave no wrong answer in three runs, of 51,000 queries in all.

**Limit.** A `defer` runs before the function returns, so that engine gives the buffer away before the package has seen it. The copy leaves it a window of microseconds, and no code
can close that while two queries run at once. The comment and the manual forbid it. At first only they were changed, since a copy makes that mistake harder to find. But that left engines
wrong which did wait until afterwards.

**Cost.** One more copy of each small result of a `QueryFunc`, and so of the sidecar, and 64 KiB from a pool for each request that is running. An `Engine` pays nothing.

**Why that limit stays.** Such an engine returns a slice that it has already given to another goroutine. That is a data race inside the engine, whoever calls the function and whatever the caller does next,
and the comment and the manual both forbid it by name. The engine that the released comment did allow, which reuses a small buffer afterwards, is safe and has the test above.
`TestAnEngineThatPoolsItsResultWithDeferGivesNoQueryAnothersRows` holds the forbidden engine still in that window, and is expected to fail.
