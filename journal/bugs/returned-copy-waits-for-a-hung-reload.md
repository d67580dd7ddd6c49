# A copy that came back waited for its hung reload

**Found by** an independent, model-run tester.

**How it showed.** A copy was out of its engine's listing for 2 s, while its source hung. It stayed offline for all of the 30 s that were watched.

**Cause.** Listings pass over an id that is being loaded, and a load has no time limit.

**Fix.** Once a copy that had gone missing has been listed for 3 s, its load is cancelled and it is held.

**Tests.** `TestACopyThatIsListedAgainDoesNotWaitForItsReload`.

**Cost.** Other segments in the same load are ordered again.
