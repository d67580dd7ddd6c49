# The prune of an empty file was refused after any cover

**Found by** a model that tested [a fix](prune-of-a-part-passes-a-later-cover.md) on real processes. That fix caused it.

**How it showed.** A prune that took an empty file got 409 after a cover of another day.

**Cause.** An empty file has no range, which passed for all time.

**Fix.** A segment that states neither an end nor rows does not count as covered data that the prune takes.

**Test.** `TestAPruneTakesAnEmptyFileAfterALaterCover`.

**Cost.** Such a segment has no such guard, even if it has rows that it does not state.
