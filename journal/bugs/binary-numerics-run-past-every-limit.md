# Binary numerics kept a core busy past every limit

**Found by** an independent, model-run tester.

**How it showed.** An array of 400 items of ten bytes took minutes, despite a timeout and a hang-up.

**Cause.** pgtype worked out 147,000 digits for each, in quadratic time, before their length was checked.

**Fix.** `checkDigits` judges each by its header, and bounds the digits of an array. All the steps of a Bind share one timeout, where each had its own or none.

**Test.** `TestBinaryNumericsAreJudgedBeforeTheyAreDecoded`.

**Cost.** A binary array may have 7.6 million digits, which is twice what the longest array of DECIMALs has.
