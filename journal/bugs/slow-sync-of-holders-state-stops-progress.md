# A slow sync of a holder's state stops its reports of progress

**Found by** an independent, model-run tester.

**How it shows.** A sync of a server's `holder.json` takes longer than `max_lag`. Its growing replicas go offline for lag, though they are up to date.

**Cause.** The file is synced under the holder's lock, which each report of progress needs.

**Not fixed.** It could be written outside the lock, with unloads allowed only once that has ended. That was not tried.

**Test.** None. It was shown by delaying `fsync` with strace. Nothing in the holder lets a test hold up that call.
