# An old leave to unload took the last copy

**Found by** an independent, model-run tester.

**How it showed.** An allowed unload waited for a paused engine, an earlier unload or a paused sidecar. It was sent 10 s after the store had marked the only successor down. A paused sidecar that had been replaced did the same to a listed copy.

**Cause.** A leave never lapsed.

**Fix.** It lasts 2 s and one session, and is checked after the last wait, which for a sidecar is the reading of the fence. A lapsed one is asked for again on the spot. [The age of evidence](../age-of-evidence.md) has the design.

**Tests.** `TestAnUnloadThatWasAllowedLongAgoTakesNoLastCopy`, `TestAnUnloadChecksItsLeaveAfterItsLastWait`, `TestAnUnloadThatOutlastsItsLeaveGetsAnother`.

**Cost.** Nothing is unloaded over a link whose round trip exceeds 2 s. A Go storage that waits before it deletes must be a `client.WaitingUnloader`.
