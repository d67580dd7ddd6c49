# A drain believes a server whose volume is away

**Open.** Found while mending [the same mistake in retirement](retire-passes-an-external-segments-last-copy.md), and shown on real processes.

**How it shows.** A segment is forced onto an external server offline, and later set online there. Its old server keeps the last real copy, unlisted, and restarts without the volume that has it. A drain then needs no `force`. Retiring the server is still refused.

**Cause.** For a segment on external servers alone, a drain asks the server what it holds. A server keeps no durable record of its released copies, so it cannot tell that one is missing.

**Weighed, and not built.**

- Judging a drain as a retirement is judged. In a mixed fleet, every server from before the upgrade would then need `force` for both, and no check of its real last copies would be left.
- A durable record of released copies, as there is of orphans. That is the likely fix, but it changes the holder's file, and needs a way to let a lost copy go.

**Test.** `TestADrainFindsTheLastCopyOfAnExternalSegmentOnAVolumeThatIsAway` in `test/copies`, which expects the failure.
