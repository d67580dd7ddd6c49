# An export from before a partition count was lowered could not be imported

**Found by** an independent, model-run test of imports and reverts.

**How it showed.** Once `partition_former` had been cleared, the import got "partition 6 is outside the table's partition_count of 4", even with `force`.

**Cause.** Each line was checked against the table's schemes alone, though the import adds the file's.

**Fix.** A number also passes if a scheme that the file has given for its table covers it.

**Test.** `TestAnExportFromBeforeACountWasLoweredCanBeImported`.

**Limit.** The line with the settings must come before such lines, as it does in an export.

**Cost.** None.
