# One online line let a small swap drop the last copies

**Found by** an independent, model-run test of the fixes to imports and reverts. Release a98e576 has it.

**How it showed.** An unforced `import --prune` swapped 1,200 confirmed segments for 1,200 that were offline on an external server, and the only copies were unloaded. The file also had one new segment that was online.

**Cause.** [The check of small swaps](small-swap-skips-last-copy-rule.md) passed over a line with every replica offline, if its table got any data that was online.

**Fix.** Such a line is held to the part of the rule about confirmed copies, which asks nothing of a table on external servers alone. The exception remains only for a new line that lists a registered server
and states no `rows`, `content` or `end`. That is how a Pinot import lists a stream's next segment before its server has it.

**Tried.** With no exception at all, `TestAnUpsertTableTakesASegmentThatNoServerHasLoaded/trimmed` needs `force` for an ordinary re-import.

**Open.** A true successor whose line states none of those is passed over too. `TestASmallSwapForAnOfflineLineThatStatesNoDataNeedsForce` is expected to fail.

**Test.** `TestASmallImportsSwapIsHeldToTheLastCopyRule`, its cases `offline_beside_online` and `switched_off_beside_online`.

**Cost.** A small import that gives up a registered server's copies, and lists a new segment with every replica offline, needs `force`, as a large one does. That includes a Pinot re-import onto registered servers that prunes while a sealed segment has yet to load.
