# A timer that was due at once crashed the race detector

**Found by** CI, once, in package `router`: `ThreadSanitizer: CHECK failed: tsan_rtl.cpp:346`.

**Cause.** In Go 1.26, all timers of a `synctest` bubble fire in one context of the race detector, which only one thread may use at a time.
A timer that is already due fires on the thread that sets it, so two threads can be in that context at once.
Four goroutines that loop over `<-time.After(0)` in a bubble gave the same message in three runs of three. With 1 ns they passed two of two.
`TestAServerThatRunsOnlyForMomentsTakesNoRouterOut` set such a timer for each dial that met the server running, from two routers.
That test itself did not crash again in 15 runs on four cores.

**Fix.** Its dial returns without a timer when there is nothing to wait for.

**The same mistake elsewhere.** A build whose runtime printed each such timer (`-overlay` on `runtime/time.go`) counted 18,661 in that test, and none after the fix.
It counted none in the other packages' bubbles, run with `-short`. It did not cover `test/sim`, whose worlds run on one thread.

**Cost.** None to the product.
