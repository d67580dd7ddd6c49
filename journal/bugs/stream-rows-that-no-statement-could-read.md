# A stream's table took what its statements then refused

**Found by** an independent, model-run tester.

**How it showed.** Each of these was accepted, and then made statements fail: a commit whose file had times with no zone, as `pyarrow.json` gives; a row with no time in a hybrid table's stream; and `columns --key` with no partition function.

**Cause.** Servers refused the first two at each query. For the third, the gateway sent keys that its router could not map.

**Fix.** A table's time that has no zone in a file is read in UTC, as a stream's is, and as its range was checked. A row with no time counts in the live half; the history still refuses one, so none counts twice. A key with no function prunes nothing.

**Tests.** `TestTimesKeepTheirMeaningOutsideUTC`, `TestARowWithNoTimeIsNotLostAtABoundary`, `TestATableIsPrunedByItsKeyOnlyUnderAPartitionFunction`.

**Cost.** None.
