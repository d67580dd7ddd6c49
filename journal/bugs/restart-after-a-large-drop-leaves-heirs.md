# A restart after a large drop tied a server to its whole table

**Found by** a model that tested [an earlier fix](returned-copy-misses-a-later-namesake.md).

**How it shows.** One change drops 600 segments. A server restarts within the grace period, and then unloads them all. From then on, any lost segment of that table bars its drain.

**Cause.** A range did not say which copies each server had, so one from an earlier run was always written off. The earlier fix made the whole table its heir.

**Fix.** A range keeps a digest of each server's ids. If the unloads that one session was allowed have that digest, no copy vanished, and none leaves heirs.
A count would not do, since a range spans other copies too. Nor would only newer segments as heirs, since a revert brings back old ones.

**Test.** `TestARangeThatIsUnloadedAfterARestartLeavesHeirsOnlyIfACopyVanished`.

**Cost.** About 16 bytes for each server of a range. With 64 bits, a switch outgrew its tested size. With 32, a loss is missed once in four billion times.

**Open.** The whole table is still an heir if the digest cannot be matched: 31564537 wrote the range, its unloads span two sessions, two ranges overlap, or a listed copy was never loaded.
`TestARangeOfTheLastReleaseThatIsUnloadedAfterARestartLeavesNoHeirs` is expected to fail. Nothing on record tells that case from a lost volume.
