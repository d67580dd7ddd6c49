# A crashed server is no witness of an earlier restore

**Found by** a model testing real processes.

**How it showed.** Servers ran under one restore, and were killed. A second restore asked them, and took an `--above` from before the first.

**Cause.** A server saved the new epoch beside the old epoch's summary, and its listing gave only the summary.

**Fix.** The listing gives the epoch if that is later (`client/holder_list.go`).

**Test.** `TestAServerThatCrashedStillGivesTheEpochThatItRanUnder`.

**Cost.** None.
