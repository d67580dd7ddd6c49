# A move took offline another growing replica that was within max_lag

**Found by** the project's own earlier runs, and reproduced by an independent, model-run test of streams.

**How it showed.** b stayed 6 s behind, with `max_lag` at 10 s. A move from a to c listed b offline in its own version.

**Cause.** Every remaining replica is asked whether it can stand in. One that could not was treated as a late load, and held to half of `max_lag`, the limit for going online.

**Fix.** Such a replica still stands in for nothing when the change is judged, but stays online (`keepOnline`). One that is online already has all of `max_lag`.

**Tests.** `ops/testdata/standing_in.txt`; `TestAnOnlineReplicaStandsInFromAnywhereWithinMaxLag`.

**Cost.** None. The move still waits for b, up to the confirm timeout.
