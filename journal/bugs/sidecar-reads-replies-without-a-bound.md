# The sidecar read large replies without a bound

Found by an independent, model-run test of the sidecar.

**How it showed.** With an engine that gave very large replies to every worker, the sidecar passed 3 GB.

**Cause.** Each reply was limited to 72 MiB, but each worker could read one, and a buffer of unknown length doubles as it grows.

**Fix.** Four replies at a time may pass 4 MiB. Others wait, unread, until their query's deadline. Listings and smaller replies never wait.
We did not charge bytes to one budget as they arrive: replies that each hold a part of it can all wait for the rest.

**Test.** `TestOnlyAFewLargeRepliesAreReadAtOnce`, in `internal/sidecar`. The peak has not been measured again.

**Cost.** An engine that streams more than four large results slowly has them read in turn.
