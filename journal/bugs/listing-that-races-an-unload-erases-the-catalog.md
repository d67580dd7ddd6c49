# A listing that crossed an unload erased the catalog

Found by an independent, model-run test of the sidecar.

**How it showed.** An engine lost one file, and the listing that showed it crossed an ordinary unload. Every replica went offline, and stayed so where its source was gone.

**Cause.** The sidecar forgot an id as soon as its unload ended. The older listing still had it, so it looked gained, and a loss beside a gain is the sign of another cluster's disk.

**Fix.** An unload is [remembered](slow-unload-outlives-sidecar-restart.md) until a listing, asked for after it, lacks the id.

**Test.** `TestAListingThatCrossesAnUnloadAndLacksOneIDLosesOnlyThat`, in `internal/sidecar`.

**Cost.** None beyond that fix's.
