# A drain believed a server whose volume was away

**Found by** a model, while it mended [the same mistake in retirement](retire-passes-an-external-segments-last-copy.md), and shown on real processes.

**How it showed.** A segment was forced onto an external server offline, and later set online there. Its old server kept the last real copy, unlisted, and restarted without the volume that had it. A drain then needed no `force`.

**Cause.** For a segment on external servers alone, a drain asked the server what it holds. A server keeps no durable record of its released copies, so it cannot tell that one is missing.

**Fix.** The store keeps that record, in the server's label `keeps:last`. An id is added when a change leaves the segment to external servers whose word allows no unload, or when the server is refused the unload.
It follows the segment through new content, and goes when the unload is allowed. A drain is refused while such a segment still rests on that word.

**Not chosen.** Judging a drain as a retirement would make every server of a mixed fleet need `force` for both. A record in the holder's file may be on the volume that is away.

**Tests.** `TestADrainFindsTheLastCopyOfAnExternalSegmentOnAVolumeThatIsAway` in `test/copies`, and `TestAServersRecordNamesTheLastCopiesThatItKeepsForExternalServers`.

**Cost.** A server whose disk is really lost needs `force` to drain, until the segment has a replica or is dropped. Past 64 such segments the label is a range, which may take in others.

**Open.** A copy that was unlisted earlier, by a switch of generations, or by an earlier release, is recorded only when its server asks to unload it, after the grace period. A volume that goes before then is missed. Retiring the server is still refused.
`TestALastCopyThatASwitchUnlistsIsRecordedAtOnce` expects that failure.

A range also stays after its copies are unloaded, since the label no longer says which ids in it were the server's. A drain then needs `force` over any segment in the range that rests on an external server's word.
`TestARecordOfManyLastCopiesEmptiesOnceTheyAreUnloaded` expects that failure.
