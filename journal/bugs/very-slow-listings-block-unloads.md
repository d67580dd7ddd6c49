# Very slow listings block unloads and drains

**Found by** a model that reviewed the code.

**How it shows.** An engine's listings take over 11 s. No unload, drain or retirement that counts on its copies passes.

**Cause.** A listing's age counts from when it was asked for, so such a one is too old as it arrives.

**Not fixed.**

**Test.** `TestAnEngineWhoseListingsTakeTwelveSecondsCanStandIn`, which is expected to fail. It shows only that the sidecar does not vouch.
