# A Pinot stream with an odd step was skipped within its last one

**Found by** a model's reading of the journal.

**How it showed.** With a time column of seven minutes or ten days, a segment's range ended a minute or a day after its last value.

**Cause.** Only steps of the calendar and even parts of the clock were tried.

**Fix.** A fixed step divides the distance between any two values, so the greatest common divisor of those is tried too. Days are rounded for changes of clocks. A column that shows one value gets the longest step that reaches it from 1970.

**Limit.** One value cannot show an odd step that counts from elsewhere, or one of over a month. No row's own value is ever outside the range, which is all that Pinot's pruner keeps to.

**Test.** `TestAStreamSegmentCoversTheLastStepOfAnOddColumn`.

**Cost.** A stream's first range can be twice its length, until an import sees more values.
