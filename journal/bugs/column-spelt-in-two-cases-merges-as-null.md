# A column that one server spelled in another case was merged as null

**Found by** an independent, model-run test of the clients and the example engines.

**How it showed.** One segment had `page` and `ms`, and another, on a second server, `Page` and `MS`. A top ten was complete with one server's rows in a `null` group, and a `max` gave 7 for 900.

**Cause.** SQL finds a column in any case, but names it in the result as the file does. The merge looked for a misspelling only if no row of any server had the column.

**Fix.** A row that lacks a named column, and has an unnamed one that differs from it only in case, fails the merge. The message says to name the column with `AS`.

**Considered.** To match names in any case would join two columns of an engine that tells them apart. To judge each server's result by itself would refuse engines that leave nulls out, depending on where segments lie.

**Test.** `TestAColumnThatARowSpellsInAnotherCaseIsNotReadAsNull`, in `internal/query/merge`.

**Cost.** A second map lookup for each value of a column that the merge does not name. An engine whose rows have both `id` and `ID` must write a null `id` out.
