# Retention that cannot be misled

## Problem

Dropping is the one thing that the balancer does which loses data. The plain rule, "drop what ended before now minus the
period", trusts a clock, the writer's units, the operator's typing, and that nothing changes between deciding and dropping.

## What each guard is for

The first three rows were checked by taking the guard out and running the test.

| Guard | Without it | Test |
| --- | --- | --- |
| The period runs back from the newest data | A clock ten years ahead dropped every segment that has an end, as did a pause in ingestion that outlasts the period. | `TestRetentionDropsOnlyWhatIsSurelyOld` |
| `if_version` on each change | A segment that a writer had just replaced with new data was dropped. | `TestAWriterWhoGetsInFirstIsNeverOverwritten` |
| The period is restated in the same change | A drop landed after the operator had lengthened the period. `if_version` covers only what ops name, so a `table` op that changes nothing names it. | the same |
| Nothing that ends before 1980 | Times in seconds are all in January 1970. Going by the newest data does not help if another writer of the table uses milliseconds. 1980 also clears `yyyyMMddHHmm`, which reads as 1976. | `TestRetentionDropsOnlyWhatIsSurelyOld` |
| The store's limit on shrinking, applied to all that is due | Changes of 100 drops each pass that limit, however many there are. | `TestRetentionNeedsForceToShrinkATableSharply` |
| Only `h` and `d` | `6m`, meant as months, is six minutes to Go's parser. | `TestARetentionPeriodMustNameHoursOrDays` |

## Weighed, and not built

- **Two clocks alone**, the balancer's and a member's. They often share a machine or a time server. The earlier of the two is
  still used, as the bound on which data counts as newest: otherwise one segment dated in microseconds would expire all the others.
- **Going by the clock, but never emptying a table.** A clock that is 29 days ahead then drops 29 days of 30.

## The price

A table that gets no new data keeps its last period for ever. Someone who must delete by a date has to drop such a table by hand.
That mistake can be put right later, and the opposite one cannot. A clock that is ahead still does harm if both clocks are, and the table
also has data dated that far ahead.
